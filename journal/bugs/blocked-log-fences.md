# A log line that could not be written fenced a worker, or a cell

**How it showed.** `blocked_log_fences_worker` and `blocked_log_stops_ledger`.

**Cause.** Every role wrote straight to stderr, from the goroutines that keep leases.

**Mend.** Every role logs through a queue of 1 MiB (`process/logqueue`), the default logger too. It drops lines when it is full, and says how many.

**Test.** `TestABlockedLogHoldsNobodyUpAndSaysWhatItDropped`.

**Cost.** A crash can lose the last lines. A node whose log is blocked takes 2 s longer to exit.

**Attacked** by a non-author. That test fails if the queue writes in line, but nothing showed that a role uses the queue. `TestARoleGoesOnWhileItsLogIsBlocked` does, and fails without it.
