# Run numbers wrapped onto a run that existed

**How it showed.** `run_numbers_wrap`. After 2^32 runs, results went to the wrong feed, and no checkpoint could be restored.

**Cause.** The counter has 32 bits, and nothing looked whether a number was in use.

**Mend.** It skips zero and the numbers that are in use.

**Test.** `TestRunNumbersWrapPastTheRunsThatExist`.

**Cost.** None.

A non-author read the mend for other orders and restarts, and found no fault.
