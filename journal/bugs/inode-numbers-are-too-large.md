# Inode numbers were too large for JavaScript

**How it showed.** Two files of an image had inode numbers just above 2^63, which are one number in a double. So a Node.js program that compared `ino` without `bigint` took two files for one.
[The mend of `tar`](tar-fails-in-an-overlay.md) brought this.

**Cause.** With `xino`, overlayfs puts the layer's number in the top bits, where doubles are 2,048 apart. The kernel gives a directory a lasting number only with `xino`, or if all layers are on one filesystem, which they never are.
Without `xino`, `tar -x` failed in 7 runs of 8, which is worse.

**Mend, for images.** The image lies on 63 empty filesystems, which a worker's sandboxes share. That moves its bit from 2^63 down to 2^57, where doubles are 32 apart.
An EROFS inode's number is its offset in units of 32 bytes, so the converter puts inodes 1 KiB apart.

**Test.** `TestInodeNumbersDifferEvenAsDoubles`, in test/images. Without the mend, its 11 numbers are 3 doubles.

## Cost

| | before | with the mend |
|---|---|---|
| starts a second, 20 at once on 10 cores (`startbench -image`) | 1,420 to 2,300 | 408 to 633 |
| CPU for each | 8 to 13 ms | 28 to 70 ms |
| the host's memory for an idle sandbox (`startbench -image memory`, Linux 6.1) | 971 KB | 1,082 KB |
| an image of 250,000 empty files | 30 MiB | 259 MiB |
| the first `find` in it, on a busy machine | 4.8 s | 19.8 s |
| the first `find` of 100,000 files, and a later one | 2.2 s, 0.7 s | 5.8 s, 0.8 s |

Each start makes 127 more mounts, under locks that the host's other starts need too. The sandbox is not charged for the added memory.
The two costs trade against each other: with 127 layers and 512 bytes, starts were slower still, and with 15 layers each inode would need a block of its own.

The larger inodes count toward `--max-image-mib`. With a limit of 100, an image of 100,000 empty files used to run, and now gets 400. At the default, the most files that an image may have take an eighth of the limit.

An overlay takes an anonymous device number for each layer, of which Linux has 2^20. A sandbox took 12 and now takes 63 more, so a host has enough for about 13,000 with images. That is from reading the kernel: no host was filled so far.

## Attacked by a non-author

The author first left the mend out for its cost. But a cost is no reason to keep a wrong answer, so a non-author looked for a promise that it breaks.
These are real clusters on 10 cores of a busy machine, with and without the mend in turn. Each figure is the longest wait, from acceptance to the program's first act, in any run.

| creates with an image, on one host | before | with the mend |
|---|---|---|
| 300 at once, on one worker | 0.63 s | 0.68 s |
| up to 300 at once, on 4 workers | 0.42 s | 0.52 s |
| 1,050 at once, on 15 workers | 0.58 s | 1.46 s, and up to 5 refused |
| 2,100 at once, on 30 workers | 1.44 s, and 1,311 to 2,100 accepted | **2.01 s**, and 420 to 1,260 accepted |
| 1,200 a second for 5 s, on 30 workers | 0.58 s, and all accepted | 1.44 s, and half accepted |
| neighbours with no image, during all of these | 0.42 s, and up to 7% refused | 0.49 s, and up to 30% refused |

Every accepted sandbox completed. A worker that is behind refuses, as it should, but it now gets there sooner, and then refuses the neighbours too. After the overload, 30 workers took 5 and 8 s to stop, against 3 and 6.

**In one of four bursts of 2,100, 12 sandboxes waited just over the 2 s that a start may take.** None did without the mend, in four.
A host counts a start only once its key is decided, so many workers that are offered a burst together accept more than their host allows, and slower starts take longer to clear that.
A host with more slots for each core would wait longer. It is a case of the [known issue](../../docs/known-issues.md) of a host whose CPUs fill. Such a sandbox is late, but its timeout counts from its `exec` and its result is right.
The old bug gave wrong answers with no load at all, which is worse, so the mend is kept.

Counting a start in an image from its offer was tried. In three such bursts about 340 were accepted, and none waited over 0.49 s.
It came too late to be tried with slow witnesses or links, where undecided keys would then make a host seem late, so it is not in.

Also tried with the mend:

- `images-nodes-fail`, test/images, the runtime's tests and the review's nine reproductions for images pass.
- A sandbox still has four mounts, is charged the same, and runs in 4 MiB. `df` and `mount` work.
- A worker with 100 such sandboxes was killed, restarted and stopped. They ended at once, and a stop took under 2 s and left no loop device.
- An image that was converted before the mend runs, and its numbers still collide. No release can have one, since 0.4.0 reads no store of 0.3.0.
- On Linux 6.1 with cgroup v2, 100 sandboxes started in an image, and the runtime's tests that were chosen for their images and roots pass. Linux 5.19, the oldest for images, was not at hand.

## A writable root

Its numbers are the host's, so nothing can move them apart: the 1,144 inodes of `/usr/bin` are 2 doubles there (`inode_numbers_collide_in_javascript`).
It takes over 1,000 layers to bring the layer's number under 2^53, and the kernel allows 500, which would leave eight numbers to a double.
The number that leaves the top bits clear is kept for the upper layer's filesystem. Metadata there, with the root as a data-only layer, would give small numbers, but each start would have to make every file of the root.

In that root, Node.js 20's own `realpath` was right for all 1,150 paths, and `cp` and `copyFile` worked. A program is wrong only if it compares `ino` without `bigint`.

**Mend, for a root on ext4.** The guess that the layer's bit is always at the top was wrong. If every layer's file handles have 32-bit inode numbers, overlayfs uses bit 33. The upper tmpfs was what prevented that.
So the upper layer is now a scratch disk of the same size, and the 1,098 inodes of `/usr/bin` are 1,098 doubles. The test is `TestAWritableRootsInodeNumbersFitADouble`.

**Still open: XFS, Btrfs and tmpfs,** whose handles have 64 bits, and workers with no loop devices. The only mend known there is to copy the root into an image.
By the kernel's patches, overlayfs stopped recognising ext4's handles in Linux 6.7, and a later fix went to the stable series. No kernel with that fault was at hand.

**Refusing those creates was tried, and lost** (`tried/refuse-writable-root`). A worker named such roots when it joined, and the create got 400. But E2B's `base` template and Inspect's default both use `writable_root`,
so they stopped working without root, on XFS, in containers and on those kernels: on most hosts that ran 0.4.0. Without `xino` the numbers are small, but `tar` fails, and empty layers cannot bring them under 2^53.
