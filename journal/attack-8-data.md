# Breaking shared forks, files in pieces, logs and spare slots

A model that wrote none of these ran them on clusters of real processes, through the Python SDK, the command line and HTTP. It had four cores of a machine whose load reached 130, under cgroup v1 on Linux 7.3.
**No file had a wrong byte, and no stored snapshot was lost.** One bug lost sound sandboxes.

## Found

| | |
|---|---|
| A fork was `lost` with no fault in its cluster, for "a disk that it has read from has failed a read". | Loop devices were told apart by a hash, and other programs on the machine were failing theirs. Others had seen it too, and it was mended apart from this work. |
| While the SDK is busy, a trainer's own child can die of `SIGSEGV` before its exec, with no message. | gRPC's handlers for `fork` run in a child that `subprocess` starts with `group`. 28 of 300 died, and none of 300 with `GRPC_ENABLE_FORK_SUPPORT=0`, or with no such option. `user` and `preexec_fn` also make Python fork. The SDK's guide now says so. The SDK does not set the variable, since it would hold for the trainer's other uses of gRPC. |
| A key that was first used without `end`, and then with it, ends the sandbox and gives the earlier files. | That is meant, and has a test. The manual now says so. |

## What held

**Forks under faults.** Four chains each made 60 random changes, took a snapshot, and forked it once or three times. Three snapshots in five ended their parent, and the other parents went on writing. Two in five were deleted while their forks lived.
A quarter had a file of 30 MB. Every parent and fork was checked against [a model](../test/images/testdata/model.py). At the end each stored snapshot was checked again, on workers with empty caches and with the registry down.

| faults, at random times | snapshots | deepest chain | checks | stored, and right from the store |
|---|---|---|---|---|
| workers killed, stopped, fenced and drained; a collector killed; the store away | 258 | 68 | 652 | 166 of 166 |
| a worker's disk filled to its last block, the worker stopped, the store away | 45 | 12 | 111 | 32 of 32 |
| the same disk, with sandboxes that request less than they write, and their page cache dropped | 493 | 127 | 1,216 | 295 of 298 |

No state went back, and no deleted snapshot was listed or ran afterwards. A sandbox whose write met the full disk was `lost`, and never read zeros.
The three that are missing in the last row were not checked: their forks were `lost` while the machine's disk hung. Their worker kept its lease and logged nothing, so they were probably abandoned for want of a witness.
Two more runs also killed or stopped both collectors, or killed a scheduler. They saw no wrong file, and ended before the last check, through mistakes in the script.

**A deep chain.** Each of 1,023 generations renamed a directory, ended its parent, and deleted the snapshot before. The next got 400, and its sandbox ran on. The last was whole from the store alone.

**The instant.** 500 snapshots with `end` raced a kill, an exit, a timeout, a pause, writes, commands, and other snapshots. Each had every line that its sandbox had printed and every confirmed write, but for the reused key above.
Of two with `end`, one won and the other got 409. No timeout came before its snapshot, so that order was not seen.

**Files in pieces.** 86 uploads and 85 downloads of up to 110 MiB ran while two schedulers of three were killed 27 times and stopped 5 times, and workers were stopped 6 times and killed 3 times. Five uploads had their client killed.
A program in the sandbox read the file throughout, and saw only whole versions. Eight ways to leave out or misplace a piece all got 409 for the write, and left the old file.
Of 243 downloads of a file that was being replaced, 148 gave one version and 95 failed.

**Logs.** Under the same faults, 49 followers got both streams byte for byte. The five whose worker was killed got a beginning of them, and then `lost`.

**Spare slots.** With `--spare-image-slots 6`, 240 sandboxes in two runs each described what they found, and then spoiled it: files, modes, owners, ACLs and flags in eight directories, `/etc/hosts`, IPC, keys, sockets, terminals and a daemon.
They ended by an exit, a timeout, a kill, a want of memory or a snapshot, and some filled their disks first. Each found what the first had, but for its ID and the numbers of its command's own sockets. 42 forks read their ended parents' files after later sandboxes had come and gone.

## Not tried

gVisor, groups, cgroup v2, a store in S3, power cuts, and spare slots across tenants or images. The faults fell at random, and were not aimed at single steps of packing.

## Wrong guesses

- That creates which were refused for 100 s showed a leak of disk. The four chains each held sandboxes while they waited for more, and went on once one gave up.
- That a collector had crashed as it started. That was the `SIGSEGV` above, in the script's own child.
