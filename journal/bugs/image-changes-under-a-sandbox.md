# A sandbox that was running read damage to its image

**How it showed.** A byte of a worker's cached image was changed, and a command in a live sandbox printed the wrong byte under exit 0 (`running_sandbox_reads_damaged_image`).

**Cause.** The file was looked at only when a sandbox started.

**Mend.** It is also looked at before each result, command's exit or file is passed on, as the scratch disk is. If it has been written to, the sandbox is `lost`. Deleting it loses nothing.

**Test.** `TestASandboxWhoseImageChangesUnderItIsLost`, in test/images.

**Cost.** One `stat` each time.

**A bug of this mend.** A `chmod`, a `chown` or a backup's hard link moves a file's time of change, and so lost all its sandboxes. Now, if only that time has moved, the file is hashed once, and the checksum decides.
That also finds a write whose time was set back before the file was deleted. `TestAChmodOfACachedImageLosesNothingAndHidesNothing` has both. The image's results wait for the hash, about a second for each GiB.

**A `touch` still counts as a write.** One mend let the checksum decide if the times of access and of modification were equal, as a `touch` leaves them. A non-author broke it, and it was undone.
A writer that reads a byte and writes it in one tick of the clock leaves the same times. So a byte that was flipped and flipped back passed as whole, 20 times of 20, although a sandbox may have read it in between.
To lose a sandbox is the safe side. `TestAWriteThatIsPutRightStillCounts` failed with that mend. The scrub below was read for races with eviction and for false alarms, and none was found.

**Still open.** A disk that gives wrong bytes with no error changes nothing that `stat` shows (`disk_gives_wrong_bytes_of_image`).
Only a checksum of each block as it is read would do. The kernel has two ways, dm-verity and fs-verity, and the kernel that the tests run on has neither, so no mend could be seen to work.
Hashing the image again before each result would take seconds, and still miss bytes that were wrong only once. The same disk would spoil a scratch disk, the worker's own program and the host's `/usr`.

Looked at again: EROFS checks no checksum of a file's data, even if it is compressed. Squashfs does, but only for the blocks that it compresses, and Btrfs would need its own tools on every worker.

**Two mends were then built.**

- *Hashing the file from the disk before each result or command's exit.* The known issue's test then read `lost`, as it should. But `true` took 1.9 to 4.0 s in an image of 1 GiB, on a busy machine, where a command takes about 2 ms. It was not kept.
- *A scrub in the background* (`scrub.go`) was kept. It prevents no wrong answer at first, but it ends them: with the test's damage, a sandbox that was started 310 s later read the right bytes, from a copy that had been fetched again.
  It costs at most a twentieth of a core, and of the disk's time, for each worker with images in use. `TestAScrubFindsDamageThatTheFilesTimesDoNotShow` has it.

Every check now drops the file's page cache first. Sandboxes bypass that cache, so it could be right while they read wrong bytes, even after a restart.

**Attacked by a non-author**, by reading. A file that was changed and then deleted passed as whole. The cache now keeps it open, which takes one more descriptor for each image (`TestDeletingAnImageThatHasChangedHidesNothing`).

**The checksum was attacked too.** A file that had been seen to be damaged passed as whole once a backup was copied over it with its times, although the kernel may have cached the wrong bytes.
It now stays damaged until it is mounted again (`TestAMountedImageStaysDamagedThoughABackupIsCopiedOverIt`). If both happen between two looks, that cannot be told from a `chmod`.
