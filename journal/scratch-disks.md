# A scratch disk is a sparse ext4 file, used again if it is clean

**The problem.** `apt install` writes more than a sandbox has memory, so what a container writes must go to disk, under a quota, and may add
at most 2 ms to a start.

| option | |
|---|---|
| tmpfs, as a writable root has | It counts as memory: 256 MiB by default. |
| Project quotas on the worker's filesystem | The cheapest at run time. But the operator must format the disk for it, and our test kernel has none for XFS. Not built. |
| Watching each sandbox's usage | A writer fills a disk between two looks. |
| **A filesystem for each sandbox, on a loop device** | The quota is exact, for bytes and inodes, on any filesystem. Nothing has a name, so the kernel frees it all when a worker is killed. |

Making one is slow, so a worker keeps eight ready, and empties and keeps any that has at most 256 files and has taken at most 16 MiB.
Others are dropped whole, so no worker ever walks a hostile tree. `mkfs.ext4` runs once for each size, in memory, and its blocks are copied.

| real, one 32-core machine, `startbench -image` | starts a second |
|---|---|
| every disk new (a busy machine, once) | 406 |
| disks used again (a quiet one, three runs) | 3,525, 3,445, 3,491, at 5.3 ms of CPU each |
| no image, in turn with those | 5,723, 6,010, 6,445, at 2.4 ms |

**What is left.** A burst beyond the spares waits for new disks: 70 at once had a p99 of 159 ms to running the first time, and 39-120 ms after, on the busy
machine. Only disks of the default size are made ahead. Quotas are not reserved on the host, so `--scratch-mib` is the operator's promise.

## Inode numbers were a trace

With no journal, ext4 passes over inodes that were freed in the last few minutes. So a sandbox's first file showed how many the last had made.

| option | |
|---|---|
| A new filesystem on the same loop device, after any sandbox that wrote | 4.4 ms of CPU, against 5.1 for a whole new disk and 0.3 for emptying one. Every short job that writes a file would pay it. |
| A journal, with which ext4 takes the lowest free inode | A thread for each disk, and metadata written twice. Not built. |
| **A window of 256 inodes for each sandbox**, by `inode_goal` | One write to a setting. The group's count of inodes that were never used says whether a sandbox kept within it. |

A disk of the default size now serves 56 to 112 sandboxes. Its second window is a random one, so a number gives only an upper bound on how many it has had.
Where a file's blocks lie is a trace of the same kind, so the filter refuses `FS_IOC_FIEMAP`, as tmpfs does.
