# On a stalled kernel a restarted worker exited, and an accepted sandbox waited

**How it showed.** With 15 clusters on one kernel, [the independent check](../independent-check-5.md) saw two restarted workers exit, saying that their directories were in use, and two sandboxes wait over 20 s to start.

**Cause.** A worker gave the helpers and sandboxes of its last run only 10 s to die.

**Mend.** It waits for as long as they take, and says so every 10 s. A signal still ends it. A second worker in the same directory is refused at once, as before, by another lock.

**Test.** `TestAWorkerOutwaitsTheProcessesOfItsLastRun` and `TestSaysThatTheLastRunIsStillDying`.

## The wait to start

`stalled_host_keeps_sandbox_accepted` showed it. The difficulty was to call a sandbox `lost` and be sure that it does not run, when its init cannot answer.

**Mend.** A start has 18 s. Then the worker hangs up on the init, and itself kills whatever is in the sandbox's cgroup (`stalled.go`). A program looks for a hang-up between entering that cgroup and `exec`, so it either sees that or is killed.
The sandbox reads `lost` at once, and keeps its room until the start returns. This also covers a start that waits inside the worker, for a cgroup or a scratch disk.

**Test.** `TestASandboxWhoseStartStallsIsLostMeanwhileAndNeverRuns`.

**Cost.** Two timers for each start, whose CPU has not been measured. A sandbox that would have started after 18 s is lost. With `--allow-no-limits` there is no cgroup to be sure by, so the loss is reported only when the host goes on.

**Left.** That wait (`stall_without_cgroups_keeps_sandbox_accepted`). The worker then knows no process of the sandbox to kill, and a silent init may already have started the program.

So is any wait under 18 s (`stalled_host_delays_accepted_start`), which [the independent check](../independent-check-7.md) met on a busy machine. A worker refuses once a start is late, but it cannot know that of the first.
To answer a create only once its program runs would turn the wait into a 503, and add every start's time to every create.

**A non-author** found that a request could get itself `lost`: with 10 millicores and 125,000 entries in `PATH`, the search for its command kept its init waiting for over 18 s. A program with a long `PATH` is now forked,
as one with an image or files is, so its init answers at once (`TestARequestCannotMakeItsOwnStartLate`).
