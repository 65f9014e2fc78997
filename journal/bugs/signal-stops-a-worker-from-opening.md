# A signal stopped a worker from opening its runtime

**How it showed.** On Linux 6.1, opening the runtime now and then failed with "fallocate: interrupted system call".

**Cause.** Any signal interrupts `fallocate` of shared memory there, even the one by which Go preempts a goroutine.

**Mend.** The call is repeated.

**Test.** `TestTheGateOpensAlthoughSignalsInterruptItsAllocation`, which fails without the mend. It fakes the interruption, since newer kernels give none.

**Cost.** None.
