# A sound program read `timeout` while a hypervisor stole 40% of the CPU

**Found by** CI, once each in `TestWaitingForANeighboursCPUDoesNotCountAgainstATimeout` and `TestASmallRunGetsEveryVerdictRight`. There is no script, since nothing here can make a hypervisor steal.

**Causes.** Neither run kept its counters, so these come from reading the code, and it is not known which of them struck.

1. A thread was given its share of what was stolen from its CPU. But the one that is running when the CPU stops loses the whole stop, and `schedstat` shows none of it. Beside seven neighbours it got an eighth. The rest was carried to the next look and dropped there.
2. A wait in the kernel, for a lock or for the image server, counted for nothing, though stolen time stretches it.
3. The worker counted a timeout from the beginning of the start, and the helper from the exec. After a slow start the worker made the deadline final too soon, and judged a program that ended in its grace as late. That came with [the grace](late-worker-loses-a-timeout.md).

**Fix.** If a sandbox is runnable or waits in the kernel at two looks in a row, four fifths of its unexplained time is a stall, up to what was stolen from the host meanwhile. Time for which its own disk was busy is left out. Excusing all of it would let a program escape its timeout by staying in `vfork`. The helper now says when it began to count.

**Tests.** `TestAProgramWhoseCPUIsStoppedUnderItKeepsItsTime`, `TestOnlyASandboxThatStaysAwakeWhileCPUsAreStolenIsExcused` and `TestASlowStartUsesUpNoTimeout`, with written counters.

**Cost.** While CPU time is stolen, a program that keeps itself waiting in the kernel can run for five times its timeout.
