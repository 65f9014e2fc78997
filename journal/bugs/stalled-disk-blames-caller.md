# A stalled disk was blamed on a file call, or on a start

**How it showed.** Variants of `slow_start_reads_timeout`, with the worker's disk frozen for a minute. A write of 40 MiB got a final 409, "the sandbox's own programs held up the call" (4 runs of 4).
A start with 1,000 files and 10 millicores, which had been running for about 10 s, read `failed_to_start` (2 of 2).

**Cause.** Both have a limit on their time. Only a program's and a command's timeouts were checked against [the disk's stalls](slow-disk-reads-timeout.md).

**Mend.** The same check. The same runs then gave 503, and `lost`.

**Test.** `TestAFileCallThatAStalledDiskHeldUpCanBeRetried` and `TestAStartThatRanOutOfTimeOnAStalledDiskIsNotTheRequests`. They test the two new rules alone, since the real cases take a minute.

**Cost.** None.

**Attacked by a non-author**, by reading. Only a call or a start that has run out of time is excused, and on the same evidence as a timeout.
