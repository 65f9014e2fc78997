# A sandbox's disk is allocated before it is accepted

A scratch disk is a sparse file. Workers promised its room on paper, from a measure up to a second old, and saw only the promises of their own cluster.
Two workers in two containers each accepted a quota of 1,000 MiB on a disk of 1,400, and both programs, within their quotas, got themselves `lost`.
On a disk smaller than the default quota, one program could do that alone.

## Options

| | |
|---|---|
| Count every cluster's promises | Workers in other containers cannot see the table, and other programs make no promises. Kept only for filesystems that cannot allocate ahead, and for tmpfs, where allocating is writing. |
| Allocate at the start | The create has been accepted by then, so a failure is a loss. |
| Allocate under the worker's lock, in admission | That lock is never held over I/O. |
| A separate file as ballast | It must be released before the disk's own file can have the room, and another worker can take it in between. |
| **Allocate the disk's own file after admission, and before the key is claimed** | Chosen. A failure gives the ticket back as if it had lost its key, and the scheduler tries another worker. |

A used disk could not simply give its room back: punching holes races with the writes of the filesystem inside. So it keeps its room for a second, in case the next sandbox
wants as much, and is then closed. Under steady load a start therefore allocates nothing. On a busy machine, five creates of 2,000 MiB in a row were accepted in 10 to 15 ms each
once the image was there, and 2 s after the last the disk was as empty as before. A create that needs a new scratch disk now makes it before its answer, and not after: 27 ms alone, and 60 ms for three at once.

## What is left

A request below the limit allocates the start of the file, and the filesystem inside may write anywhere. So it keeps that much from other promises, but a full disk can still lose the sandbox below its request.
Memory and processes cannot be allocated ahead, and are still promised for each cluster.

## Inodes

One inode for each 8 KiB stopped a program at 131,000 empty files with most of its 1,024 MiB free. One for each 4 KiB block takes 6% of the disk, in place of 3%. Inodes of 128 bytes would have cost nothing, but have no nanoseconds.
