# A failing program made itself `starved`

**Found by.** A model that tested verdicts.

**How it showed.** 200 threads that woke on one tick, alone on a worker, had `stalled_s` 2.2 of 3.1 s, and the SDK ended the failing job as `Lost` (`sdk_program_starves_itself`).

**Cause.** Threads that wait for each other have the same counters as threads that take turns behind a neighbour. The check against that needed four looks, and three set `starved`.

**Fix.** A stall is at most what others used or stole of the sandbox's CPUs. If its threads outnumber those CPUs, it is at most twice what others used of each. Neither bound applies while a quota above the sandbox's own is running out.

**Test.** `TestTheHostsCountersSayWhoHadTheCPU`.

**Cost.** None beyond [reading `/proc/stat`](chatty-processes-get-no-stall.md).

**What failed.** The first version still failed the script. An interval that carries a wait over stretched the host's load and not the sandbox's part of it, so its own work passed for a neighbour's.

**On a busy host** that bound is no help, and the same program was still `starved`. The counters cannot tell the two cases apart, but a look can: threads that take turns are runnable one at a time, and a crowd is runnable all at once or not at all.
So for `starved`, the waits of threads that outnumber their CPUs are divided by the number that is runnable, or by all of them if none is. Timeouts are still extended by the larger estimate, since one look is noisy and too little time is the worse error.
`TestThreadsThatWakeTogetherOnAFullHostDoNotStarveTheirProgram` shows it. Such a look reads each thread's state too.

That left a pool of threads which take turns and often rest without `starved`, as a model that read the change found (`starved_thread_pool_is_scored`). So a look that finds none runnable now goes by the mean of the earlier looks that found some, if the threads' times fit in the interval one after another. `TestAPoolThatTakesTurnsIsStalledAlsoWhenALookFindsItAsleep` shows it.

**Still open.** Failing jobs can starve each other on workers that oversell. HumanEval, 256 at once on four cores, failed 2 runs of 3 before this fix, and as many after, with hundreds of `starved` reruns.
Spreading the third tries over up to 10 s left that at 2 of 3, and was dropped.

**The first mend for pools of threads was partial.** One or two of eight starved failures were still scored, where 687ab01f scored none of 24. By reading, there were two causes.
The intervals before the first look that found a thread runnable stayed in doubt for good. And a look during a handover found two threads, which halved the stall.
Now that first look clears the earlier intervals too. Threads whose times fit one after another are not doubted if no more are runnable than two, or than their CPUs.
`TestAPoolIsStarvedWhicheverLooksFindItAwake` has both. The script then scored none of 24, and one of 8 just before the fix.

**That still missed a pool with several tasks at a time**, as a model that tested the clients found (`starved_pool_with_two_tasks_is_scored`). Three runnable threads on two CPUs divided the stall by three.
Threads whose times fit one after another are now doubted only if over half of them are runnable. The same test has that case.

**That left a part open.** The script scored 4 failures of 24 before that change, and 2 of 40 after it. We guessed that it sat on the threshold, and moved that from a third to a quarter.
It still scored 1 of 24, with 3.2 s counted of 5.0. A log of each look showed why. The estimate adds the two tasks' waits, so it is nearly all of the time, and the check on it then believes only the looks that find a thread runnable.
That is 13 tosses of a coin. Now a look that finds the pool asleep counts the surest part, with as many threads awake together as earlier looks found, and that part has a check of its own.
The least that was surely counted of 24 jobs is then 4.7 s, against a threshold of 3.5. The margin stays. `TestAPoolWithTwoTasksIsStarvedThoughMostLooksFindItAsleep` has the case.
