# A sandbox within its disk request was evicted

**Found by** a model that tested verdicts. Scripts: `sandbox_within_its_disk_request_is_evicted`, `failed_disk_write_is_judged_only_at_the_end`.

**How it showed.** Eight writers of 10 MiB were evicted with a request of 100. A sandbox whose write had failed read `running` until its end, and then `lost` with no eviction.

**Cause.** Use was measured by the scratch disk's file, in which any block outside the reserved part is an excess. Nothing looked for a failed write between calls.

**Fix.** A sandbox is above its request only if its filesystem holds more. Blocks of removed files are trimmed instead. While the disk is full each borrower is checked once a second, and a loss within 10 s of that is an eviction.

**Tests.** `TestASandboxWithinItsDiskRequestIsNotEvictedForWhatItHasRemoved`, `TestABorrowerWhoseWriteHasFailedEndsWithoutACall`.

**Cost.** Two more system calls for each borrower, at each look near the margin.

**Left.** A block that ext4 puts outside the reserved part comes from the worker's margin. If another program has taken all of that too, the write fails and the sandbox is lost (`parallel_writers_leave_their_reservation`). Eight direct writers put up to 27 of their 80 MiB in the next group. `mb_order2_req`, `mb_min_to_scan` and `mb_max_to_scan` made no difference, and `mb_group_prealloc` of 1 made it 75. That ext4 skips a locked group is a guess which fits this.
