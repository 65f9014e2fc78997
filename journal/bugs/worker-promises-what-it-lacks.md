# A worker promised disk, memory, processes and descriptors that it had not got

**How it showed.** A program within its own limits filled a small disk or met a `pids` limit, and so got itself and a neighbour `lost` (`sandbox_fills_small_disk_and_is_lost`, `sandbox_meets_pids_limit_and_loses_neighbour`).
Starts with many destinations found no descriptor (`destinations_use_up_descriptors`). One sandbox held all of a worker's connections, and a neighbour read `timeout` (`neighbour_takes_every_connection`).

**Cause.** Admission counted only slots, CPU, declared memory and the disk's whole size.

**Mend.** The runtime says what each sandbox can draw and what the host has (`supplies.go`), and admission refuses what does not fit. The pool of connections that sandboxes shared is gone, since each has its own 128 reserved.
The default `--memory-mib` is bounded by the host and the cgroup. A flag that is given is still believed.

**Test.** `TestAWorkerPromisesNoMoreThanItsHostHas`, the three `TestThe...ThatCanBePromised...`, and `TestNoSandboxsConnectionsWaitForAnothers`.

**Cost.** Availability. A disk with under 4 GiB free runs no image with the default quota. A `pids` limit of 4,096 allows 7 sandboxes. A `ulimit -n` of 20,000 allows 37 with a network, 1,024 allows one, and the lowest that a worker accepts allows none.

**Reproductions that were adapted.** Four put quotas of 4 GiB on a disk of 1.4 GiB, which is now refused: `full_disk_loses_output`, `full_disk_spoils_later_sandboxes`, `full_disk_spoils_live_sandbox` and `platform_fault_reads_failed_to_start`.
Their copies give the worker a large `--scratch-mib`, which makes the same case as before. Under a `pids` limit of 200 a worker takes no sandbox, so that copy has a limit of 700 and a neighbour with 450 processes.

**Later.** [Workers that share a disk](workers-share-one-disk.md) now count each other, and [a tiny disk takes ordinary creates again](tiny-disk-refuses-creates.md), so those four run unchanged.

**A non-author** found that a worker under a `pids` limit offered schedulers slots that it would refuse, and logged nothing. It now offers only those that it has the processes for (`TestAWorkerOffersNoSlotThatItHasNoProcessesFor`), and warns when it joins.
The four adapted copies differ from their originals only by that flag, so they are as strict. `TestAFullDiskLosesTheSandboxesThatWriteAndNoLaterOne` still covers a full disk.

At that lowest limit `destinations_use_up_descriptors` has all its creates refused, with a message that names `ulimit -n`. Its 64 sandboxes' listeners alone would need 1,024 descriptors, of a limit of 648.
With a limit of 20,000 the same script runs 33 of them and loses none.
