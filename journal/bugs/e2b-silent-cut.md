# Through E2B's SDK, a silent cut read as a timeout, and a stale list as whole (partly open)

**How it showed.** `sdk_e2b_silent_cut_reads_as_timeout` and `e2b_list_hides_that_it_is_behind`.

**Cause.** The gateway waited for an error, which a cut gives only after the SDK's own timer has fired. E2B's list has no field for `stale`.

**Mend.** From 2.5 s before a command's deadline the gateway asks the worker whether the command still runs. With no yes by 0.5 s before, the call fails as the platform's fault. For a short timeout those are 75% and 15% of it. A stale list gets 503.
After a yes it asks once more, as late as that round trip allows, which on a fast link is 1 s before the deadline. A start that comes too late for a question counts as the yes.

**Open.** A cut that begins after the last yes, while the command would have ended in time, still reads as a timeout (`sdk_e2b_last_moment_cut_reads_as_timeout`). No fix is possible in a server: the SDK raises by its own clock, and a cut can always begin after the last thing that the server has heard. So can one between the SDK and the scheduler. The window was 2.5 s, and a cut 1.5 s before the deadline is now caught. Under 1 s, a busy worker's real timeouts would read as faults.

**Test.** `TestOnlyACommandThatIsSeenToOverrunTimesOut` and `TestAListThatMayLackSandboxesFails`.

**Cost.** Two more calls for a command that nears its deadline. If its start takes most of a timeout, or the worker stalls for the half second of the last question, a real timeout reads as a fault. E2B's list fails while any worker's news is late, which is for up to about 7 s when one dies.

**Attacked by a non-author,** on a machine with a load of over 100. Timeouts of 50 ms to 2 s all read as timeouts, also for commands that flood their output, close it, stop themselves or spin in 60 processes. The list failed at any worker's briefest stall, so it now asks again for 2 s first. By reading, it still fails for as long as one worker's disk hangs.
