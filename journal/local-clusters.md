# Local clusters: addresses, lifetimes and readiness

**Problem.** Tests, benchmarks and people start clusters side by side, sometimes in the same
millisecond, with up to 3,400 nodes. Nodes are killed and started again on the same address, and a
ledger's address is stored in etcd, so it must survive a stop of the whole cluster too. This was
chosen by reasoning; only the last option was built.

| option | why not |
|---|---|
| Bind port 0, close it, pass the number on | The port is in the ephemeral range, so any outgoing connection can take it, before the node starts or while it is down. |
| Pass an open socket to the child | Embedded etcd binds its own, and a dead node's port would still accept connections, which hides the fault under test. |
| A random base port, probed | Two clusters can probe the same ports before either binds, or while a node is down. |
| Lock files | They need a directory that every user can write to. |
| **An abstract Unix socket named after each address** | Chosen. |

The parent holds `@swarmbox/HOST:PORT` for each node, from below the ephemeral range. The kernel
makes the claim exclusive across users, and frees it when the parent dies, even by `kill -9`. It
costs one descriptor for each port.

A stopped cluster holds no claim, so another could take its ports. Workers, collectors and
schedulers then just move. Ledgers cannot, so each cluster's ledgers get a random address of their
own in 127.0.0.0/8. Schedulers stay on 127.0.0.1, which is what tunnels and proxy settings expect.

**Nodes die with their parent** by `PR_SET_PDEATHSIG`. That signal follows the parent *thread*, and
Go ends a thread whenever a goroutine that locked it returns, as code that enters a namespace does.
So each node is started and waited for on a locked thread of its own.

**"Ready" was wrong after a restart.** It first meant that every scheduler lists every worker by name
with a free slot. A restarted ledger replays its log, and for a moment lists each worker's *earlier*
process, empty and well. Restarting `up` 11 times and filling its 12 slots at once, 4 starts refused
1 to 8 creates with "it has no lease" (real sandboxes, a busy 32-core machine, 5db81ec). Checking that
the worker's port was open had not been enough. The fleet now shows each worker's pid, and ready
waits for the process that it started, as a witness too.

**Size.** Real processes with the simulated runtime, on a busy 32-core machine, one run each (e34e77c):
3,000 workers in 3 cells were ready in 6.1 s and stopped in 1.8 s; 300 schedulers with 100 workers
were ready in 2.8 s.
