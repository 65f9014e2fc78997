# A stop interrupts a threaded program's `splice`

**Found by** [a model that attacked the sandbox's walls](../attack-5-walls.md#what-remains) (K35). Script: `stop_interrupts_a_threaded_splice`.

**How it showed.** A program with two threads was stopped and continued by its child while it waited in `splice`. It got `EINTR`, and exited with 1. Outside a sandbox it exits with 0.

**Cause.** A broker carries the call out. It cannot tell which thread the kernel chose for a signal, and if it asked the wrong one to restart, the program would see errno 512.

**Not fixed.** Nothing more was tried. A program that repeats a call after `EINTR`, as Python's and Go's libraries do, is not affected.

**Test.** [The known test](../../test/known/verdicts/stop_interrupts_a_threaded_splice.py).
