# A damaged image ran from a worker's cache

**How it showed.** After one byte of the cached file was changed, sandboxes printed the wrong byte under exit 0 (`damaged_cached_image_runs`).

**Cause.** The checksum was looked at only when the image was loaded, and the file was never synced.

**Mend.** The file is synced before it is mounted. At each use its size and time of change are compared. One that has changed takes no more sandboxes, and is fetched again once it has none.

**Test.** `TestACachedImageThatHasChangedIsFetchedAgain`.

**Cost.** One `stat` for each create with an image. What that left is [another entry](image-changes-under-a-sandbox.md).

**Attacked by a non-author.** Read for leaks and double unmounts, and none was found.
