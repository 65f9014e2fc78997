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

## A request below the limit

At first the start of the file was allocated, but ext4 writes anywhere, so a full disk lost a sandbox below its request. Now ext4 is made to fill its disk in order, and the blocks that come first are allocated.
This is how far into the data a tree of 179 MiB reached, with a file of 12 MiB written and removed twenty times:

| | MiB |
|---|---|
| one flexible group, and `mb_optimize_scan=0` | 192 to 217 |
| and no stream allocation, which moves on through the disk | 194 to 196 |
| **and 256 KiB set aside for each CPU, in place of 2 MiB** | 178 |
| the same with `mb_order2_req` raised, which I had guessed would help | 210 to 268 |

On Linux 6.1 the data still began a group later, since ext4 passes over a group whose bitmap is not loaded. Reading `mb_groups` loads it.
The tuning is done only for such requests. As in a limit, a sixteenth of a request goes to inode tables.

## Inodes

One inode for each 8 KiB stopped a program at 131,000 empty files with most of its 1,024 MiB free. One for each 4 KiB block takes 6% of the disk, in place of 3%. Inodes of 128 bytes would have cost nothing, but have no nanoseconds.
