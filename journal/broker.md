# A broker for the calls that no filter can judge

**Problem.** `sendfile` and `splice` put pages in pipes and sockets without copying them. From a device those pages are charged to no cgroup, and from a shared root they are charged to a neighbour.
The worker guessed afterwards. It counted Unix sockets' bytes, which blamed a program that sent one file to many sockets and missed connections that were never accepted.
And it evicted a dead sandbox's pages to see whether a neighbour had pinned them.

Two more needs came with matching Docker. 32-bit glibc makes sockets through `socketcall`, whose arguments a filter cannot read. And `ptrace` has a trap, below.

## Options

| option | outcome |
|---|---|
| Refuse the calls | Python, Go and Java fall back, but nginx serves an empty file. |
| Look at the descriptors, and let the kernel go on | Another thread can swap a descriptor after the look. |
| One listener and one broker for each worker | No cost at a start. But copies would be charged to nobody, and one sandbox's calls would queue before another's. |
| A listener on the init, inherited by all | The init and the broker need `splice` themselves, and a filter could exempt them only by a secret. |
| **A listener in each program's seal, and a broker in the sandbox's cgroups on demand** | Chosen. A start pays for a socket pair, an epoll and one message. `pinned.go` and the count of Unix sockets are gone. |

A file that the sandbox made goes by reference, and all else is copied. "Made" is a birth time after the sandbox began, on a mount that can be written, which covers a memfd, a tmpfs and an overlay's upper layer.
TCP counts the bytes for each connection all the same, as it does under Docker. Pages go by `mmap` and `vmsplice`, since a racing `O_DIRECT` would make a `splice` allocate uncharged ones.
The broker writes offsets through `/proc/PID/mem`, opened while the caller is known to wait. With `process_vm_writev`, a reused pid could have aimed that write at a helper.

`WAIT_KILLABLE_RECV` keeps a signal from restarting a call that has been carried out. It also means that only a kill wakes the caller, so the broker looks for pending signals every 10 ms and ends the call for them.
A stop, or a debugger's attach, waits until the call returns. From memory of the kernel's history, versions before 6.17 without the stable fix have a narrow race in that flag. The test with 1,000 signals a second did not meet it on Debian's 6.1.

## Tracers in a ring

A guess was that SIGKILL ends any tracee. **Tried:** with `PTRACE_O_TRACEEXIT` a killed process stops at its exit, and a second SIGKILL does not move it. Only its tracer can.
So two processes that trace each other could never be killed, and would keep their slot, and keep their worker from rejoining after a fence. No ring was built, since nothing could have removed it.
strace needs the option. So the broker grants it only to a process that is not traced, and for which it has not been asked. The last link of any ring would come from such a process.

## Other walls

- One text of rules is compiled for both ABIs, so a refusal cannot be forgotten for one. The broker makes a `socketcall`'s socket under that same filter.
- ICMP sockets hold unread packets that no cgroup is charged for. At first the worker counted them, but by reading, a disconnected socket leaves `/proc/net/icmp` and keeps its packets. So the broker makes them, and allows 16 at once.
- A writable `/proc` lets a program renice its autogroup, which was the helpers'. A container's program now has its own session. Without an image `/proc` stays read-only, since a session costs a scheduler group at each start, and gdb does without.
- A change of user makes a process dumpable where `fs.suid_dumpable` is 1. So a helper keeps a capability that no program has until it has cleared that flag.
- glibc finds no IPv4 name with `AI_ADDRCONFIG` if 127.0.0.1 is the only address, so loopback has 127.0.0.2 too. A veth pair inside the namespace was built, so that browsers would look online, and removed:
  by reading, a socket bound to it makes an ARP entry for each address that it tries, in a table of 1,024 for the whole host.
- `ulimit -c 0` used to send dumps to a host's crash handler. There, a new limit is now ignored.

## Costs

The machine's load was over 200, so these are rough. A whole start could not be told from the noise (three turns: 9.3, 7.1 and 7.9 ms of CPU before, 8.1, 7.2 and 7.4 after). The first two rows are the tenth percentile under strace.

| | before | after |
|---|---|---|
| installing the seal, at each start and command | 130 µs | 215 µs |
| a socket pair and an epoll, at each start | | 70 µs |
| a program's first `sendfile`, which starts a broker | 0.3 ms | 3.6 ms, and once 127 ms |
| each further small `sendfile` | 5 µs | 85 µs; 1,100 µs in a first version that made a thread for each call |
| large ones into a Unix socket | 5,000 to 6,400 MiB/s | 1,200 to 1,500 by reference, 1,000 copied |
| 64 MiB through a proxy in Go, which splices | not timed | 0.7 s |

nginx, Python, Go (64-bit and 32-bit) and Java moved exact bytes on a running cluster. The tests of this page also passed on Linux 6.1 under cgroup v2. BusyBox's `cat` uses `sendfile`, so it starts a broker.
