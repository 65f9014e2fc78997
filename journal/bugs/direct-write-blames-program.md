# A full disk failed a direct write, and the program was blamed

**How it showed.** A variant of `full_disk_loses_output`. With the worker's disk full, `dd oflag=direct` got "No space left on device" far within its quota, and read `completed`, 1. Databases write that way.

**Cause.** The worker asks the overlay whether a write has failed, and that knows only of writes from the page cache.

**Mend.** The BPF program that counted a loop device's failed reads counts its failed writes too.

**Test.** `TestASandboxWhoseDirectWriteFindsTheHostsDiskFullIsLost`, which failed without it. In it a program that fills its own quota in the same way still completes.

**The converse.** No program could make its own device fail a request. We tried direct reads and writes at six alignments, whole and in 1,024 pieces, also on a loop device of 4 KiB sectors, but on no such real disk.
Nor was one lost that left no room in its quota for the extents of what it had written. ext4 then drops that data, as on any full disk.

**Cost.** None. A worker that cannot trace still misses it, which is a known issue.

**Attacked by a non-author**, with over 4,000 direct calls of odd alignments and flags, `fallocate`'s modes, a full quota, and writes to the image's files. The sandbox was not lost.
