# Time that a hypervisor stole counted against a timeout

**Found by.** A model that ran the rollouts, and then one that tested verdicts.

**How it showed.** Programs that needed 1 s of their 1.3 s read `timeout` with `stalled_s` 0, while 0.8 s was stolen from their core (`stolen_cpu_gives_a_false_timeout`).

**Cause.** Time stolen from a running thread is in neither of its counters, so it looked like sleep.

**Fix.** Each look reads each CPU's stolen time. A thread is taken to have lost as much for each second that it ran as the worst of its CPUs did, up to the time for which it was neither running nor waiting. So a sleeper gains next to nothing, and an endless loop gains only what it lost.

**Test.** `TestTheHostsCountersSayWhoHadTheCPU`, with counters written after those of the report. The script needs a hypervisor that steals. In its one run all 108 programs completed, but only two had as much as 0.3 s stolen.

**Cost.** Where CPUs lose unequal shares, a program that partly sleeps gets more time than it lost. A host with over a third stolen makes failures `starved`.

**Limits.** A kernel without `CONFIG_PARAVIRT_TIME_ACCOUNTING` counts stolen time as the thread's own, and so does any kernel for time that the hypervisor spends on its page faults.

**Rejected.** A thread's last CPU is in `/proc/PID/stat`, but a read of that waits for the process's `exec`.
