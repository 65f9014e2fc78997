# A snapshot made a system call fail, and the failure was scored

**Found by.** A model that tested builds.

**How it showed.** A stop of under 10 ms gave `EINTR` to a `recv` with `SO_RCVTIMEO`. The program exited with 1, and was scorable (`sdk_snapshot_fails_a_waiting_recv`).

**Cause.** The kernel does not restart the calls that signal(7) lists, and only stops of over 0.8 s were flagged.

**Fix.** Before a thaw the worker reads which call each thread is in. If one is of that kind, a failure that spans the stop is `unscorable`. The call still fails.

**Test.** `TestAFailureAfterAFreezeInterruptedACallIsNotScored`, which has the converse too.

**Cost.** A read for each thread at each thaw. A true failure that spans a stop is not scored if any thread of the sandbox was waiting on a socket or in `epoll_wait`.

**Rejected.** To ask whether a socket has a timeout, the worker would have to hold one of the sandbox's files, whose closing the sandbox can delay.

**A server in the background** that died of `EINTR` between two commands was in neither's exit. The tracer now keeps the last 64 processes that exit with a code other than 0, or abort.
If an interrupted process is among them before it is found asleep again, or within 10 s, and its sandbox has not told it to end, every later command is `unscorable`. `TestNoCommandIsScoredAfterAFreezeHasKilledAServer` shows it.
That holds even if the server is started again, since the worker cannot know what it held.
