# A sandbox's own view of a read-only root

**The problem.** Sandboxes shared the inodes of a read-only root, and so its locks: `flock /etc/hosts` in one timed another out.
And when a host upgraded its packages, a program could read two versions of a file, and was blamed for what followed.

## Locks

A lock belongs to an inode, and an overlay has inodes of its own, devices among them. So each sandbox gets overlays with no upper layer: one for what the template has (`/`, `/etc`, `/dev`), and one for each directory of the host.

Such an overlay needs two layers, and if they are on two filesystems its inode numbers are either too large for a double or do not last.

| the second layer | |
|---|---|
| an empty directory on the root's filesystem | The host's numbers, but a worker may have no such directory. It is what a kernel before 6.5 gets, from the worker's directory. |
| the same directory twice, or one inside it | The kernel refuses layers that overlap. |
| one overlay for the whole root, under each sandbox's | Overlays stack only two deep, and in a container the host's root is one already. |
| **a data-only layer** | It does not count as a filesystem, so the numbers are the host's wherever the root is. |

An overlay cuts FIFOs and sockets off from the host, so those of a named root are bound on top. The bench's observer had relied on the bug: it watched payloads' locks on a file of their root. That file is now a FIFO.

Lean sandboxes still share their root. Every superblock costs every memory cgroup of the host, which is what `--lean` is there to save. Without root, an overlay can show no device.
There, `flock` goes to the broker, which refuses an exclusive lock on a read-only mount. Granting it without taking it would silently fail to exclude the sandbox's own processes, and losing the sandbox at a conflict would let a program escape its verdict.
An `fcntl` write lock needs a descriptor that can write, so only a device or a FIFO can still have one.

A lean sandbox has its own copies of the template's mounts, and marks belong to mounts. So its root is watched for changes as below, with no superblock.

## What a start pays

The first version made the overlays for every start. On 32 quiet cores the highest rate fell from 4,300 starts a second to about 2,100, together with the new mounts of `/sys`. There were two causes.

- An event pins its mount, so the worker's close was often the last, and waited for RCU while it held the lock that every verdict needs. Those closes now run apart.
- Each overlay, bind and cgroup mount takes the host's mount lock. So a view, with its berth's cgroups, is now kept as a mount namespace for that berth's next sandbox, which only copies it.
  An overlay caches names, even missing ones, so a kept view would show an old root. A remount empties that cache. What a mount itself pins is checked by its time, and the view is made anew if that has changed.

A berth's first sandbox still pays for the mounts, and for one more copy of the namespace, unless its view was [made ahead](cost-of-right-answers.md).

## Changes

| | |
|---|---|
| Watch the root's filesystem, and lose all that were live | Each write to that disk, the spool's too, would wake every worker. Any `apt install` would lose every sandbox. |
| inotify on each directory | Tens of thousands of watches for each worker. |
| Ask the overlay's cache whether a changed path was looked up | Not sound, since the cache is evicted. |
| Copy the root | Gigabytes for each host, and it goes stale. |
| **Look at what sandboxes open** | A mark on each of a view's mounts reports opens and last closes. If the file's time of change is after the sandbox began, it is lost. |

The last keeps no paths and no state for each file, and costs nothing for a change that no sandbox meets. A file that was replaced has a new time too, since it lost its name.

It does not see a name that a program only looks up: one that it finds missing, or only passes to `stat`. And times move in ticks, so a change in a sandbox's first few milliseconds counts as one before its start.
A first version of the test changed a file 5 ms after the start, and found that.

A read of an event makes a descriptor, and the kernel drops the event if it cannot. So a worker that was short of descriptors lost its sandboxes, until it counted its spare ones first.

The first version had no bound on the queue, so one sandbox that read a whole root could have kept its neighbours' verdicts waiting. Losing all at an overflow would let a program escape its verdict.
So after an overflow the worker sweeps the root's directories, which it remembers, and loses only sandboxes that began before one of those changed. A sweep of files too would be ten times the work.

In a writable root, a file that the sandbox has copied up looks the same as one that the host has replaced. So there the time is read from the host's file of that name.

## The inode numbers of a writable root

They are [mended on ext4](bugs/inode-numbers-are-too-large.md), and still open elsewhere.
An image's mend needs inodes that are 2,048 apart, and a host's are not. These were worked out by reading overlayfs, and none was built.

| | why not yet |
|---|---|
| `xino=off` | Directories then lose their numbers when they are evicted, which made `tar -x` fail. |
| The upper layer on the root's filesystem | It would have no quota. |
| An EROFS of the root's metadata, over the root as a data-only layer | It needs a walk of the root before the first start, and is wrong about any file that changes afterwards. |
| A FUSE mirror of the root, with each number times 2,048 | Mapping its owners needs Linux 6.12. Either every look-up is a round trip, or a change of the root gives `ESTALE`. |
| Convert the root into an image | It would work, and would end changes under a sandbox too. It copies gigabytes for each host, so it should wait for layers that a host's workers share. |

## Measurements

`startbench rate`, 24 at once, in turn, on a machine that others kept at a load of over 100.

| starts a second | |
|---|---|
| a shared root | 1,260, 1,667, 1,318 |
| a view made at each start, as first built | 692, 816, 595 |

Later runs, at a load of over 200, could not tell the two mends apart: one build gave from 218 to 1,370. By `strace`, a start in a kept view mounts no overlay and no cgroup, and its remount takes about 0.3 ms.

The CPU of the bench's own processes moved less. In three turns, from the busiest to the quietest:

| ms for each start | |
|---|---|
| a shared root, with the cgroups mounted at each start | 12.0, 5.4, 5.4 |
| a view made at each start | 9.0, 7.1, 5.3 |
| a kept view | 10.3, 4.9, 3.6 |
