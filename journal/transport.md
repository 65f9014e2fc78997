# Calls between nodes: our own framing, behind gRPC's generated code

## The problem

Sent one to a call, a create cost 2.7 ms of CPU, against 0.6 in a batch of 100. A profile of the single
creates (`987c312`, five cores of a busy machine) had no hot function. A fifth of it was the kernel switching
and waking threads, and the next items were the allocator, `select` and growing new goroutines' stacks.

A unary gRPC call passes through three goroutines at each end: the caller or handler, the connection's writer,
and its reader. In a busy process that is cheap. A node is mostly asleep, so each hand-off wakes a thread.

## The rivals

All four were built, with the same messages and a check of each answer (`internal/lab/callbench`, at `83a49df`;
removed in `eced957`). 40 pairs of processes on loopback make 100 calls a second each, at random times. The figures are
µs of CPU a call, both ends together, in three rounds on a quiet 32-core machine (AMD EPYC). The first
row is the caller waking up and making its request, which every other row includes.

| | GOMAXPROCS 1 | GOMAXPROCS 4 | a dial and one call (GOMAXPROCS 1) |
|---|---|---|---|
| no call | 105, 107, 100 | 159, 139, 134 | 177, 198, 207 |
| gRPC, unary | 451, 476, 443 | 1,078, 763, 728 | 1,281, 1,452, 1,551 |
| one long gRPC stream | 360, 373, 345 | 799, 601, 553 | 1,307, 1,555, 1,538 |
| DRPC 1.1 | 415, 409, 401 | 833, 731, 660 | 778, 864, 860 |
| **`platform/rpc/wire`** | **243, 237, 251** | **506, 475, 414** | 812, 904, 965 |

Less the first row, a call costs 0.35 ms unary, 0.26 on a stream, 0.30 with DRPC and 0.14 with `wire`.

- **The stream** had its best case: no deadline or cancellation reached the server. Adding them is most of a
  protocol of our own, on top of gRPC's goroutines. And one stream has one window, so a lease would wait behind bulk.
- **DRPC** is a well-kept library, and the cheapest to dial. But it carries one call at a time on a connection,
  and a claim or a publish waits for a disk, so there would be a pool of connections to each peer.
- **`wire`** is about 1,600 lines that we must keep. It won because the messages are what this system is made of.

The table's other lesson was larger than the choice of transport: one thread halves every row. See [thrift.md](thrift.md).

Both ends in one busy process on one core (`go test ./internal/platform/rpc -bench TLS -cpu 1`, a shared machine, once):

| µs | gRPC | `wire` | gRPC, TLS | `wire`, TLS |
|---|---|---|---|---|
| a dial and one call | 469 | 148 | 2,307 | 1,695 |
| a small call | 44 | 24 | 49 | 28 |
| a call of 1 MiB | 2,095 | 1,440 | 2,364 | 2,455 |

## What it keeps, and how

It implements `grpc.ClientConnInterface` and `grpc.ServiceRegistrar`, so the `.proto` files, the stubs and their
callers did not change. The public API is still gRPC.

| need | how |
|---|---|
| no hand-off to send | The sender writes, without waiting. What the kernel does not take, or what comes during another's write, is queued and leaves in one write. |
| a lease never waits behind bulk | A large message goes in pieces of 127 KiB, each only when the queue is nearly empty. The kernel holds at most 256 KiB unsent. |
| a slow reader holds up only itself | Each stream has a window of 256 KiB, and the connection's reader never waits for a call. |
| dead peers | `TCP_USER_TIMEOUT`, as before. A call that may be long sends a ping every 10 s. |
| 429 means that nothing started | No call is sent before the other process has answered the greeting, which a frozen one does not. |
| who may call what | The same table, asked before a request is sent and before it is read. |

Metadata went. Its one use was for a worker to declare the size of a shipment, and now the collector is told the true size.

## What went wrong

- **Both kinds of connection satisfy one interface.** One `Dial` in the witnesses' catch-up was left as gRPC. It compiled, and the
  package's tests passed; the scenario *witnesses-one* and the operator's tests failed. Now neither dial is called `Dial`.
- **Expected: half the cost.** The transport alone took the nodes from 2.5 to 2.2 ms a create (five cores of a busy machine, once each).
  The rest had to come from fewer threads and fewer messages.
- **Plain system calls wake Go's monitor thread**, so the socket uses raw ones, which cannot block. That hides from the
  race detector that a read follows a write, so one atomic says it instead.
- [messages-per-sandbox.md](messages-per-sandbox.md) lists "streams are the cure" as a wrong guess, since gRPC was only a fifth
  of a worker's profile. That was half right: streams are not, but the threads that gRPC wakes did not show under its name.

## Timed again, end to end

`wire` had only one end-to-end figure in its favour, and has grown to 1,844 lines without its tests. So `ffa6913` put two rivals behind
`SWARMBOX_RIVAL` (removed in `6d3bbdd`). With `calls`, each call is gRPC's own. With `stream`, a connection's calls share one gRPC stream.
These are medians, with ranges, of three 12 s runs of single creates on a quiet 32-core machine, with simulated sandboxes.
[Every run](benchmarks/round-three-one-host.md#transports-between-nodes-simulated) is listed by role.

| | `wire` | `stream` | `calls` |
|---|---|---|---|
| 300 workers, 20,000/s: nodes' cores | 10.7 (10.4-11.9) | 11.9 (11.9-12.6) | 12.3 (12.2-12.6) |
| p99 to accepted, ms | 22 (21-70) | 24 (20-24) | 23 (21-24) |
| nodes' memory, MiB | 5,057 | 5,578 | 5,339 |
| 1,200 workers, 14,000/s: nodes' cores | 19.3 (19.1-21.2) | 21.0 (20.6-21.6) | 21.3 (21.3-21.5) |
| p99 to accepted, ms | 78 (63-411) | 191 (149-605) | 166 (146-467) |
| nodes' memory, MiB | 12,748 | 15,986 | 14,915 |
| of which schedulers | 2,616 | 4,026 | 4,001 |

- **The gain is modest.** The rivals take 9-15% more CPU, where one call alone costs about twice as much. `wire`'s worst run is about level with the rivals' best.
- **Memory is the clearest difference.** On the wide fleet, a scheduler takes half as much again with either rival, in every run.
- **Latency differs only on the wide fleet,** which nearly fills the machine. There the saved CPU may be all that halves the p99.
- **Only `calls` would remove the lines,** since `stream` carries `wire`'s frames inside its stream. And `calls` ran without the checks of identity
  and the memory budgets, which would have to be written again for gRPC.

So `wire` earns its lines, but narrowly: by a tenth of the nodes' CPU and a third of a wide fleet's scheduler memory. gRPC's own calls carried both loads,
though one of their six runs refused 378 creates. Neither rival was run across machines, with TLS or under faults.
