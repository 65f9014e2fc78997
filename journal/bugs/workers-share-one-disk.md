# Workers that shared a disk each promised all of it

**How it showed.** Two workers on a disk of 1,400 MiB each admitted a quota of 1,000. The programs filled the disk, and so got themselves `lost` (`workers_share_one_disk`). Memory and a `pids` limit were promised twice in the same way.

**Cause.** A worker counted only its own promises.

**Mend.** Each worker writes what it has promised, and from which disk or cgroup, in a table in `/dev/shm` (`admission/promises.go`). It writes a promise before it reads the others', so two cannot take the same room.
A row counts for as long as its worker's sandboxes could outlive the worker's last publish.

**Test.** `TestWorkersDoNotPromiseTheSameSupplyTwice` and `TestTheWorkersOfAClusterKnowThatTheyShareADisk`.

**Cost.** Availability. With 50 GiB free, `swarmbox up` runs 12 sandboxes with the default quota in all, where each worker ran 12. What another worker's sandboxes have written counts twice, as promised and as not free.
Each create reads one cache line or two for each worker of the host. The table takes 0.9 MB.

**Left.** Workers in different containers cannot see each other's table (`containers_share_one_disk`), and those of different clusters pass over each other's rows, or a user's second cluster would stall the first.
Only reserving each quota with `fallocate` would cover those. That was not built: 12 idle sandboxes would then really fill a 50 GiB disk, under its ledger and its spools, and it does nothing for memory or processes.
Nor is a limit counted that is shared but is not a worker's lowest.

**A non-author** ran `swarmbox demo` on a small machine. With 8 GiB it took 71 s, since only 15 of its sandboxes now fitted. Under a `pids` limit of 10,813 it failed with "no worker has room".
Its sandboxes now ask for 16 MiB, and it waits longer for room. A worker also offered no slots while others held the processes, and was not told when they let go. It now offers what its own promises leave, and checks the rest at each create
(`TestWorkersDoNotPromiseTheSameSupplyTwice`). On a busy machine, 1,000 sandboxes then took 1.4 s with 8 GiB, and 12 to 30 s under that limit, where only 20 fit.
`TestDemoFitsASmallMachineAndWaitsForRoom` runs the demo on one slot and 64 MiB. It fails without the 16 MiB, and without the longer wait. The test before it fails if others' promises are counted in the offer.
