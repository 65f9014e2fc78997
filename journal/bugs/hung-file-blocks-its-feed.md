# A file whose reads hung blocked its feeds

**How it showed.** `hung_file_blocks_its_feed`. In a directory store, a feed waited at one file for as long as its read hung.

**Cause.** A collector learns that a read has stood still when the read returns. No context ends a read of a filesystem.

**Mend.** A read that has stood still for 25 s is left behind (`collector/hung.go`), and its extent is passed over as one in S3 is. The next read of that extent waits for the hung one, and takes its bytes if it ends.
So a retry costs no thread, and a file that is only very slow is still read. An object with 8 hung reads gets no more.

**Test.** `TestAFileThatHangsIsPassedOverAndTakesFewThreads`, and `TestAFileThatIsSlowerThanTheTimeoutIsStillRead` for what must not change.

**Cost.** A goroutine for each read of the store. Up to 256 threads and 256 MiB may hang. Past that a hung read keeps its caller, as in an outage of the whole store.

**Attacked by a non-author,** by reading: no caller uses a buffer that a hung read may still write to. A read that never ends holds its extent until the collector restarts, even if the file is replaced, as it did before.
