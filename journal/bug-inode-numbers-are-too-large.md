# An image's inode numbers are too large for JavaScript

**How it shows.** Two files of an image have inode numbers just above 2^63, which are one number in a double (`inode_numbers_collide_in_javascript`). [The mend of `tar`](bug-tar-fails-in-an-overlay.md) brought this.

**Cause.** With `xino`, overlayfs puts the layer's number in the top bits.

**Why it is open.** The kernel gives a directory a lasting number only with `xino`, or if all layers are on one filesystem. An image is EROFS and a scratch disk is ext4, so they never are.
Doubles of that size are 2,048 apart, and an EROFS inode's number is its offset in units of 32 bytes. So the converter would have to put inodes 64 KiB apart, which makes an image of 200,000 files 12 GiB larger, and does nothing for a writable root.
More layers would move the layer's number down, but it takes over 1,000 to bring it under 2^53, and the kernel allows 500.
Without `xino`, `tar -x` failed in 7 runs of 8, which is worse. Node.js gives exact numbers to a program that asks for `bigint`.

**Checked again.** The number that leaves the top bits clear is kept for the upper layer's filesystem. Metadata on the scratch disk with the image as a data-only layer would give small numbers, but each start would have to make every file of the image there.
Squashfs lets its writer choose the numbers, so they could be 2,048 apart at no cost in size. That is a new format for images, and does nothing for a writable root.

## A mend was built, and not kept

The two ideas above work together. The image lay on 63 empty filesystems, which a worker's sandboxes shared. That moved its bit from 2^63 down to 2^57, where doubles are 32 apart, and the converter put inodes 1 KiB apart.
The known issue's test then passed, and so did test/images and the runtime's tests. But every sandbox with an image paid for it:

| | as it is | with the mend |
|---|---|---|
| starts a second, 20 at once on 10 cores (`startbench -image`) | 1,420 to 2,300 | 408 to 633 |
| CPU for each | 8 to 13 ms | 28 to 70 ms |
| an image of 250,000 empty files | 30 MiB | 259 MiB |
| the first `find` in it, on a busy machine | 4.8 s | 19.8 s |

Each start makes 127 more mounts, under locks that the host's other starts need too, and [late starts](../README.md#known-issues) are an open bug already. A program that lists many files four times as slowly can read `timeout`, in any language.
The two costs trade against each other: with 127 layers and 512 bytes, starts were slower still, and with 15 layers each inode would need a block of its own.

It also did nothing for a writable root, whose numbers are the host's: the 1,144 inodes of `/usr/bin` were 2 doubles there. Even 500 layers would leave eight numbers to a double.

The bug reaches far fewer programs than those costs do. In that writable root, Node.js 20's own `realpath` was right for all 1,150 paths, and `cp` and `copyFile` worked. A program is wrong only if it compares `ino` without `bigint`.
