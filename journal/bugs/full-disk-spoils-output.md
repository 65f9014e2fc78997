# A full disk spoiled files under exit 0, and then spoiled later sandboxes

**How it showed.** An output file read as zeros, and so did a file whose write had been confirmed (`full_disk_loses_output`, `full_disk_spoils_live_sandbox`, `neighbour_fills_disk_and_spoils_output`).
Once the disk had room again, 20 of 20 sandboxes read `failed_to_start` (`full_disk_spoils_later_sandboxes`).

**Cause.** A scratch disk is sparse. A write succeeded in the page cache, failed later, and nobody looked. The kernel mounts no volatile overlay on such a disk, and it went back to the pool.

**Mend.** The init hands the worker its overlay, on which `fsync` writes nothing and reports failed writes of data. The loop device reports those of metadata. The worker asks both after the output files have been read,
and after each command and file call. A lost sandbox's disk is closed, a spare is checked when it is taken, and a start whose root cannot be made is tried once more on a new disk.
`--scratch-mib` defaults to no more than the disk's size, so that sandboxes cannot fill it by themselves.

**Test.** `TestAFullDiskLosesTheSandboxesThatWriteAndNoLaterOne`, in which a sandbox that fills its own quota still completes, and `TestSandboxesArePromisedNoMoreThanTheDiskHolds`.

**Cost.** Two more descriptors for each sandbox with an image. A worker with a disk of 250 GiB now runs 62 of them with the default `disk_mib`, whatever its slots.

**Left.** A sandbox could still fill a small disk, and a failed read was not noticed. [The first](worker-promises-what-it-lacks.md) and [the second](failing-disk-blames-program.md) were mended later.

**A non-author's attack.** A sandbox that used up its inodes, or its blocks with sparse files with and without extents, was not lost.
The new default made the tests depend on the machine: with 8 GiB of `/dev/shm`, *images-nodes-fail* failed, since each worker admitted two sandboxes. The bench and `test/images` now set `--scratch-mib`, and it passes there.
