# Breaking what a program sees

A check of the filter, the broker, `/sys` and the kept views, by somebody who wrote none of them. It ran on one kernel, under cgroup v1.

## What broke

| what | cause | now |
|---|---|---|
| A write to stdin that a loss cut short said `conflict`, and a connection read a clean end. | The worker took an open socket for a live init. But by the kernel's source as we remember it, the sandbox is killed once every thread of the init has begun to exit, and one may still hold the socket. A fence can also begin before the worker's clock says so. The race was not caught in the act: the test holds the socket open. | The worker asks the init, in `probe.go`. That costs a round trip at each connection's end, and nothing at a start. |
| A connection that the worker had no descriptor to accept waited, and its outcome could be scored. | Only the dial counted its wait. | Both do. |
| `TestAConnectionWaitsForTheWorkersDescriptors` failed 5 runs of 64 on one busy core. | A first guess was the bug above, but it still failed. A listing showed that the worker had closed another descriptor, which ended the shortage. | [The test is replaced](replaced-tests.md). |
| A `splice` whose caller had been killed took the next bytes from its pipe, 3 times of 5. | The broker looked for deaths only every 10 ms. | It waits for bytes without taking them, and then checks that the caller lives. |
| `sendfile` wrote 125,640 bytes under `ulimit -f` of 1,000. | The kernel went by the broker's limit. | The broker reads the caller's. |
| A small `vmsplice` of two parts wrote one. | It took only the first. | It gathers up to 64 KiB. |
| By reading: a program could install a listener once its init's had closed, and a status that could not be read counted as untraced. | Either would get round the rule on tracers. | Both are refused. |

## What remains

- A sandbox with no room for the broker's threads can hang in `splice`: it is a [known issue](../docs/known-issues.md). A timer that interrupts the only thread was thought through and dropped, since it would cut long copies short.
- A stop and a continue end a blocked `splice` with `EINTR` if its process has threads. The broker cannot tell which thread the kernel chose, and a wrong guess would show the program errno 512.
- By reading: the rule on tracers marks a pid before the kernel looks it up, so it could be passed if that pid were reused in between. That takes four million forks while the caller gets no CPU. No ring was built.
- By reading: the rule on birth times errs only for a file of a writable root whose date is in the future. Its pages could then be pinned.

## What held

- Every rule was read for both ABIs, with `socketcall` and `ipc`. No refusal is missing for 32-bit calls.
- Go as 32-bit and 64-bit moved exact bytes through 40 spliced connections at once. gdb, `strace -f`, Valgrind, Node, and the address and thread sanitizers ran.
- A broker that fills its sandbox's memory, through a memfd or through sockets, gives `out_of_memory`.
- With one slot, each sandbox saw its own limit, peak and processes in `/sys`, also after one that ran out of memory. A file that the host added to a root, and then removed, came and went. In 60 sandboxes in a row, no lock that the last one had left in a cycle of sockets reached the next.
