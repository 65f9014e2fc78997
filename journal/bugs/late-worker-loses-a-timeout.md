# With stolen CPU, endless and sound programs were `lost` at their deadlines

**Found by** `make test` on a machine whose hypervisor stole 25 to 50% of its CPU.

**How it showed.** `TestEndlessPrinter`, `TestTimeoutHoldsWhileTheClientReadsNothing`, `TestBesideBusyNeighboursEachProgramGetsItsOwnVerdict` and `TestATimeoutAfterTheDiskStalledIsNotThePrograms` got `lost`, and passed alone.

**Causes.** These come from the losses' log lines and the code. The failed run could not be repeated.

- The worker extended a timeout only 0.25 s beyond its next look. A host that stalls a program makes its worker later than that, so the helper killed a program that was owed time. Counting stolen time had made nearly every busy program one of those.
- A command's ending is read after its output. Stalls of its sandbox in between counted as owed to it.
- A disk's delays counted from before the start, which the timeout does not include.
- Reading the code showed an error the other way too. A CPU that was stopped for most of an interval had done little work, so only a small part of its stolen time was believed.

**Fix.** The worker tells the helper when a program has had its time. Until then the helper waits for up to 2 s past the deadline, or 0.5 s if the threads show that little can be owed, or not at all if they are asleep and have hardly run.
If the program ends meanwhile, the worker calls that a timeout unless it was owed the time. A disk excuses a timeout only if it was slow after the exec. A sandbox that is runnable at both ends of an interval is charged no part of a stopped CPU.

**Tests.** `TestAWorkerThatIsLateForADeadlineLosesNothing`, `TestAProgramThatEndsAfterItsDeadlineGainsNothingByALateWorker`, `TestADiskThatStalledBeforeAProgramBeganDoesNotExcuseItsTimeout`.
`TestAStallAfterAProgramHasHadItsTimeExcusesNothing` and `TestACPUThatWasStoppedStallsOnlyWhatWasRunnableThroughout` use written counters.

**Cost.** A timeout's kill comes up to 25 ms later, and up to 2 s later while the worker is paused. It costs one more order and one more reading of the threads.

**Rejected.** A helper that asks its worker: the question would wait behind output that nobody reads. A longer lead for every extension: it does nothing before the first look, and a slow program would pass.

**What the fix broke.** With its worker paused, a program that had slept and was runnable at its deadline was owed all of its sleep, so it passed up to 2 s late. A model that read the fix found it, with `paused_worker_lets_a_late_program_pass`. It is now owed only the waits and the stolen time that counters show. If only the rest would cover it, the sandbox is `lost`. `TestAProgramThatEndsLateUnwatchedIsNotOwedWhatMayHaveBeenASleep` shows it.

And a command that ended in its grace read `timeout` but kept its children, since its visitor had seen it complete (`timed_out_commands_children_run_on`, by the same model). The visitor now waits for the worker's verdict. `TestACommandThatEndsAfterItsDeadlineLeavesNoChildren` shows it.
