# `tar -x` failed at random in an image or a writable root

**How it showed.** GNU tar said "Directory renamed before its status could be extracted" in 7 runs of 8 (`tar_fails_in_an_image`, `tar_fails_in_a_writable_root`).

**Cause.** An overlay's layers are on different filesystems, so without `xino` a directory gets a new inode number whenever the kernel forgets it.

**Mend.** Both overlays are mounted with `xino=on`.

**Test.** `TestADirectoryKeepsItsInodeNumber`, in test/images.

**Cost.** The inode numbers of an image's files have high bits set. The filter already refuses 32-bit programs.

**Attacked by a non-author.** The high bits have a price: JavaScript keeps `ino` in a double unless it is asked for a bigint, so files of an image can seem to be one (`inode_numbers_collide_in_javascript`). The kernel offers no other bits, and the old bug was worse. That has since been [mended for images](inode-numbers-are-too-large.md).
