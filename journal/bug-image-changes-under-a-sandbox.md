# A sandbox that was running read damage to its image

**How it showed.** A byte of a worker's cached image was changed, and a command in a live sandbox printed the wrong byte under exit 0 (`running_sandbox_reads_damaged_image`).

**Cause.** The file was looked at only when a sandbox started.

**Mend.** It is also looked at before each result, command's exit or file is passed on, as the scratch disk is. If it has been written to, the sandbox is `lost`. Deleting it loses nothing.

**Test.** `TestASandboxWhoseImageChangesUnderItIsLost`, in test/images.

**Cost.** One `stat` each time. A `chmod` or `chown` of the cache also loses its sandboxes, since that looks the same.

**Still open.** A disk that gives wrong bytes with no error changes nothing that `stat` shows (`disk_gives_wrong_bytes_of_image`).
Only a checksum of each block as it is read would do. The kernel has two ways, dm-verity and fs-verity, and the kernel that the tests run on has neither, so no mend could be seen to work.
Hashing the image again before each result would take seconds, and still miss bytes that were wrong only once. The same disk would spoil a scratch disk, the worker's own program and the host's `/usr`.

**Attacked by a non-author**, by reading. A file that was changed and then deleted passed as whole. The cache now keeps it open, which takes one more descriptor for each image (`TestDeletingAnImageThatHasChangedHidesNothing`).
