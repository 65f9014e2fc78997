# Calls that waited took the renewals' memory

**How it showed.** `waiting_calls_crowd_out_renewals`. 72,000 `KillRun` calls fenced every healthy worker.

**Cause.** All calls shared one budget, and a renewal was refused like any other when it was full.

**Mend.** A ledger opens other calls, streams too, only while half of its budget is free. A renewal's answer fits the memory that its call opens with.

**Test.** `TestCallsThatWaitLeaveRoomForUrgentOnes`.

**Cost.** A replica holds about 32,000 waiting calls, and gives 503 to more.
