# A command's `cpu_time_s` left out children that nobody reaped

**Found by** a model that tested verdicts, with `unreaped_children_escape_cpu_time`.

**How it showed.** Beside another process, a command that ignored `SIGCHLD` used 1 s of its 0.4 in children, and completed.

**Cause.** Such children are in no `rusage`, and the cgroup's count is a command's only if it runs alone.

**Fix.** As each thread ends, the tracer adds its time to the helper that it descends from. Orphans stay below that helper. A thread with over 64 ancestors counts for every command that is running.

**Tests.** `TestBesideOthersACommandIsChargedOnlyForItsOwnChildrenThatNobodyReaps`, `TestAPausedWorkerHidesNoChildThatNobodyReaps`.

**Cost.** A program at each thread's exit on the host, and 0.8 KB for each sandbox.

**Limits.** The count errs low if two helpers whose pids differ by a multiple of 32 serve commands at once, or if an orphan ends after its command while the worker is paused.
