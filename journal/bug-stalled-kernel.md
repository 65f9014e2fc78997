# On a stalled kernel a restarted worker exited, and an accepted sandbox waits

**How it showed.** With 15 clusters on one kernel, [the independent check](independent-check-5.md) saw two restarted workers exit, saying that their directories were in use, and two sandboxes wait over 20 s to start.

**Cause.** A worker gave the helpers and sandboxes of its last run only 10 s to die.

**Mend.** It waits for as long as they take, and says so every 10 s. A signal still ends it. A second worker in the same directory is refused at once, as before, by another lock.

**Test.** `TestAWorkerOutwaitsTheProcessesOfItsLastRun` and `TestSaysThatTheLastRunIsStillDying`.

**Left.** The wait to start (`stalled_host_keeps_sandbox_accepted`). The worker could call the sandbox `lost` after some time, and that was not built: until the init answers, the worker cannot know that the program has not begun,
so a sandbox might read `lost` while it runs. That would trade a delay for a wrong answer. The worker refuses further creates after 1 s.
