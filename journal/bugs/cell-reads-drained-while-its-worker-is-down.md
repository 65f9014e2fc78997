# A cell reads `drained` while its worker is only down (open)

**Found by** a model that tested cells, by reading. `cell_reads_drained_while_its_worker_is_down` shows it, and is expected to fail.

**How it shows.** A draining cell's last worker is killed with a result in its spool. After its verdict, `swarmbox status` says `drained`. An operator who then drops that disk loses the result.

**Cause.** The command goes by the number of live workers, and the fleet's summary does not say how the others left.

**Considered, and not built.** The ledger could count the workers that never shipped all that they had. One machine that was lost for good would then keep its cell from ever reading `drained`, so that also needs a command to give a worker up.
