# Two tests of large files ran out of time when CPU was stolen

**Found by** `make test` on a machine whose hypervisor stole 25 to 50% of its CPU.

**How it showed.** `TestLargeStreamsAndFiles` took over 2 minutes for 50 MiB, and `TestAFileIsReplacedWhereThereIsNoRoomForTwo` over a minute for 24.

**Cause.** It was in the tests. A profile put 76% of their time in the race detector, at the first touch of large buffers, and nearly all of that in the kernel.
The likely reason is that each new page of its shadow memory interrupts the process's other CPUs, and waits for any that is stopped. The first guess, that sandboxes weigh too little on a busy host, was wrong.

**Fix.** The contents lie outside Go's heap, and the harness joins the pieces once a call is over. Sizes, limits and checks are the same. With a third of the CPU stolen, the two took 14.5 and 12.7 s before, and 5.9 and 5.3 s after.
