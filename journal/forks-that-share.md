# A fork runs on its parent's mounted image, under a layer of tables

**The problem.** Every snapshot was a new, cold filesystem. With 100 MB in 10,000 files, a fork's first command came 0.4 to 0.7 s after the call, since the files were copied, compressed and composed first.
The fork then took 4 to 7 times as long as its parent to read anything, the image's own files included. The rollouts also stored 185 MB a second of snapshots that a grader reads once.

**The floor** was thought to be one more `lowerdir`: a prototype outside the product had a fork ready in 14 to 27 ms. It had no namespaces, and nobody looked at its inode numbers.

## What the layer is

| option | |
|---|---|
| The parent's upper directory, as it is | Nothing for each file, so it alone could meet 50 ms. But an overlay puts a layer's number in the top bits of `st_ino`, where doubles are 1,024 apart, and ext4's numbers are adjacent. That is [a wrong answer](bugs/inode-numbers-are-too-large.md) in Node.js for every file that the parent wrote. Without `xino`, [`tar` fails](bugs/tar-fails-in-an-overlay.md). Not built. |
| The same, with the fork's upper directory on the parent's disk | Numbers stay small, but siblings would share a quota, and each other's stalls. Not built. |
| Stubs in EROFS, and `metacopy=on` in the fork's overlay | Its own `chmod` would then make stubs too, so its snapshot would have to read the image in the stop. With `metacopy=off` the kernel follows stubs only from the lowest layer. Not built. |
| **Stubs in EROFS under an overlay of their own, with the parent's disk as its data** | Chosen when the parent ends. Owners and numbers come from the EROFS, so no further user namespace is needed. The bytes are the parent's page cache. |
| **The spool itself as EROFS, with tables after the bytes** | Chosen when the parent runs on. |

The last two are one writer, `convert.Delta`. Four may lie on each other. The fifth snapshot is packed and mounted as before, and becomes the next base.

## Figures

100 MB in 10,000 files, through the Python SDK, on one worker with four cores of a machine whose load was 50 to 70. The two builds ran in turn, three times, with three snapshots each.
Each figure is a run's median, in seconds. `python -m benchmarks.shared_forks` does the same for one build.

| | before (`76097bc9`) | the parent runs on | the parent ends | the aim |
|---|---|---|---|---|
| the call | 0.92, 1.02, 0.91 | 0.29, 0.29, 0.30 | 0.13, 0.18, 0.14 | |
| to the fork's first command | 0.98, 1.06, 0.95 | 0.32, 0.32, 0.33 | 0.18, 0.22, 0.16 | 0.25; 0.05 |
| the worst of those | 1.13 | 1.09 | 0.27 | |
| the fork lists the image's `/usr`; a new sandbox takes 0.13 to 0.23 | 0.86, 0.91, 0.91 | 0.15, 0.14, 0.10 | 0.12, 0.21, 0.09 | 1.5 times |
| the fork reads its parent's files; that took 0.21 to 0.36 | 3.9, 4.0, 3.7 | 2.7, 3.1, 2.6 | 0.61, 0.81, 0.52 | 1.5 times, if it ends |

Only the aim for the image's files is met. With 500 MB in 100 files and a parent that ends, the first command came after 0.04 s, and the fork read as fast as its parent (one run of three snapshots).
A fork of a parent that has ended looks each name up in two overlays and two filesystems, while its parent's names were all cached. That is the likely rest of its reads, and was not profiled.

## What stands in the way of 50 ms

Inodes must be 32 KiB apart or more, so each is a page of its own, and a page of a sparse ext4 file costs 6 to 7 µs here. That is 65 ms for 10,000, under the file's one lock.

| 10,000 inodes, on a loaded machine | wall, ms | CPU, ms |
|---|---|---|
| `pwrite`, one thread | 69 to 104 | 60 to 76 |
| `pwrite`, four threads | 85 to 140 | 110 to 179 |
| a mapping, one thread | 95 to 180 | 86 to 140 |
| a mapping, four threads | 68 to 123 | 120 to 216 |

Listing the files costs another 6 µs each, on several threads, and the fork's create and command about 30 ms. The writes could overlap that create, but a failure would then come after the parent's end.
Only a filesystem whose inode numbers are not their addresses would avoid the pages. SquashFS is one, and has no ACLs.

## Holding back

A snapshot that ends its sandbox waits 10 s before it is packed, and a deletion in that time leaves only a tombstone. Its forks can still take snapshots: it is then packed for them, and stored as part of theirs.
The scheduler does not say why it asks for a snapshot. It asks before each create, so a worker that gets no create within 100 ms of a question stops waiting. That covers forks elsewhere, and calls for the state, with no new message.

## What was wrong at first

- **Whiteouts were empty files with an attribute**, which pass through an inner overlay. `rmdir` takes those for entries, and fails. The model of the files found that in its first run. Whiteouts and marks are now a second layer, in the same EROFS.
- **The spool was mounted from its file**, where `O_DIRECT` gives `EINVAL`. A model that tested the change found that by reading. It is now on a loop device, which is attached while the copy is made, since attaching syncs the file. Empty files have stubs for the same reason.
  That cost much: a fork of a live parent read the 10,000 files in 0.56 s from the file, and takes 2.7 s through the device, with two round trips to its thread for each. Writing the inodes through the device should save one, and copying into separate files under stubs both. Neither was tried.
- A fork whose program was among the changes was not shared until the image was whole, for fear of a start that waits for the store. A start may wait, as `TestAStartOutlastsAnOutage` shows, so that went.
- A retry whose snapshot had been lost with its worker got `conflict`, as if the sandbox had ended by itself. It gets `lost`.

## What differs

- A hard-linked file of the image keeps the count of links that the parent saw. Counting again would need a walk of the image.
- A directory that two layers have counts one link, as in any overlay.
- A stub that a fork writes to may get a new inode number once the kernel has dropped it from its cache, since the inner overlay has no file handles.
- No hash covers a layer that is shared, just as none covers a scratch disk. A failed read or write of either loses the fork.
- A snapshot at exit is not shared, since on a full disk it frees its files as it packs them.
