# A stall that a paused worker missed read as a timeout

**Found by.** A model that tested verdicts.

**How it showed.** With the worker stopped for 4 s on a dense host, 44 of 48 sound jobs read `timeout`, with no stall and no freeze (`paused_worker_gives_false_timeouts`).

**Cause.** Only the worker read the threads' waits, and the threads were gone when it woke. By reading, an extension that the worker had sent after the kill also counted as if it had arrived.

**Fix.** The helper sums the threads' counters before it kills, and when a program over half a second old fails. If a look was due before that end and came over 0.1 s late, the sum stands in for it. The stall is the time that CPU use does not account for, as far as a thread was runnable or had waited. A timeout is `lost` if its stall is more than the time by which it really ran over.

**Test.** `TestAStallThatAPausedWorkerMissedIsNotATimeout`, in which a sleeper still gets its verdict, and `TestAnExtensionThatCameAfterTheKillMakesUpForNothing`.

**Cost.** Those jobs are `lost`, and run again: 21 of the script's 24. So is a program that sleeps and then spins while its worker is paused. A failure costs its helper two reads for each of up to 256 threads.

**Rejected.** Losing every unwatched timeout that CPU time does not account for would also lose sleepers.
