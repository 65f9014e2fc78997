# A stop interrupts a threaded program's `splice`

**Found by** [a model that attacked the sandbox's walls](../attack-5-walls.md#what-remains) (K35). Script: `stop_interrupts_a_threaded_splice`.

**How it showed.** A program with two threads was stopped and continued by its child while it waited in `splice`. It got `EINTR`, and exited with 1. Outside a sandbox it exits with 0.

**Cause.** A broker carries the call out. It cannot tell which thread the kernel chose for a signal, and if it asked the wrong one to restart, the program would see errno 512.

**Mend.** For a stop it can tell. `complete_signal` prefers the thread that the signal names, which for a process is its first, unless that blocks it. So the broker restarts a first thread's call at once if a stop is pending. Another thread is never chosen while the first can be.
A signal with a handler still gives `EINTR`, even under `SA_RESTART`. SIGCHLD names the thread that forked, so the same rule would be wrong for it.

**Test.** `TestASpliceGoesOnAfterAStopOfItsProcess`.
