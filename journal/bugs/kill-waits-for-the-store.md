# A kill, KillRun and the fence waited for the store

**Found by** a model that tested snapshots. Scripts: `kill_waits_for_the_store`, `killrun_in_store_outage_loses_the_whole_worker`, `fenced_worker_stays_out_while_store_is_down`.

**How it showed.** A killed job read `running`, `KillRun` got 503, and after five minutes the worker lost its lease. A fenced worker did not join again.

**Cause.** An init read the output files before it sent the ending, and a read of an image waits without bound. A process in an `O_DIRECT` read cannot die.

**Fix.** A container's files are read by a child that the init watches. If the sandbox was killed or has timed out, and the child has waited for the image for 3 s, the init sends the ending with the rest in `unread_files`. A result does not wait for a death that waits for the image. Once all of a mount's sandboxes have ended or been fenced, its waiting reads fail.

**Tests.** `TestAKillAndATimeoutDoNotWaitForTheStore`, `TestAFencedWorkerJoinsAgainWithoutTheStore`.

**Cost.** A fork for each job that has an image and output files.

**Left.** While a neighbour in the same image lives, a process in an `O_DIRECT` read keeps its slot until the store is back. The kernel does not say whose read it is, and failing it would lose the neighbour (`direct_reader_keeps_its_slot`).

**The fix caused a bug**, which a model that tested it found: `short_store_outage_drops_a_sandboxs_own_output`. Every output file after one that waited was given up too, even the sandbox's own. A new clerk now sends those, up to eight times. The test now names the image's file first.
