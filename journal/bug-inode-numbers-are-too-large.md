# An image's inode numbers are too large for JavaScript

**How it shows.** Two files of an image have inode numbers just above 2^63, which are one number in a double (`inode_numbers_collide_in_javascript`). [The mend of `tar`](bug-tar-fails-in-an-overlay.md) brought this.

**Cause.** With `xino`, overlayfs puts the layer's number in the top bits.

**Why it is open.** The kernel gives a directory a lasting number only with `xino`, or if all layers are on one filesystem. An image is EROFS and a scratch disk is ext4, so they never are.
Doubles of that size are 2,048 apart, and an EROFS inode's number is its offset in units of 32 bytes. So the converter would have to put inodes 64 KiB apart, which makes an image of 200,000 files 12 GiB larger, and does nothing for a writable root.
More layers would move the layer's number down, but it takes over 1,000 to bring it under 2^53, and the kernel allows 500.
Without `xino`, `tar -x` failed in 7 runs of 8, which is worse. Node.js gives exact numbers to a program that asks for `bigint`.

**Checked again.** The number that leaves the top bits clear is kept for the upper layer's filesystem. Metadata on the scratch disk with the image as a data-only layer would give small numbers, but each start would have to make every file of the image there.
Squashfs lets its writer choose the numbers, so they could be 2,048 apart at no cost in size. That is a new format for images, and does nothing for a writable root.
