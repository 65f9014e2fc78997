# A write that failed destroyed the file that was there

**Found by.** Two models, which tested the core and verdicts.

**How it showed.** A write that did not fit got 400, and left a part of the new content in place of the old (`failed_write_destroys_file`, `failed_write_destroys_the_old_file`).

**Cause.** The helper opened the file with `O_TRUNC`, and wrote in place.

**Fix.** It writes a draft beside the file, with the same owner, mode and attributes, and renames it. If the writer is killed, or the sandbox ends, the visitor removes the draft. Where a rename would change more than the content, or both versions do not fit, it reserves the room and then overwrites. An error after that says that the file may be torn.

**Test.** `TestAWriteThatDoesNotFitLeavesWhatWasThere`, `TestAWriterThatIsKilledForMemoryLeavesWhatWasThere` and `TestWritesInAnImage`. `TestAWriteKeepsModesAndLinks` and `TestAFileIsReplacedWhereThereIsNoRoomForTwo` guard what worked before.

**Cost.** The file gets a new inode, so a process that has it open keeps the old content.

**What failed.** A model that tested this fix broke its first version twice. A draft doubled a large file in memory, which killed a program that was within its limit (`rewriting_a_file_kills_the_program`). Such a file is now overwritten (`TestWritingAFileAgainTakesNoMoreMemory`).
And overwriting an image's file copied its old content to the disk first, which might not fit (`small_write_over_a_large_image_file_fails`). It is now truncated if only the new content fits.

**Rejected.** An unnamed draft needs no tidying, but overlayfs has `O_TMPFILE` only from Linux 6.10. Taking all of the content before overwriting would need as much memory again, and the worker already holds all of it.
