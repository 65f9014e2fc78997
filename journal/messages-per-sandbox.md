# Messages per sandbox, and the collapse that they caused

All figures are real: 4-core, 16 GiB virtual machines (AMD EPYC) on a tunnelled network whose round
trip is about 2 ms, with real sandboxes.

## How we knew

The first run at a tenth of the customer's size (`2bc7582`; 3,003 workers on 13 machines, 4,000
creates a second) went well for 70 s, and then fell over with no fault injected. It accepted 63% of
its creates and lost 81,433 sandboxes. It never recovered while the load went on.

The median time to accept had been climbing as the fleet filled: 51 ms at 8 s, 138 ms at 40 s, 339 ms
at 64 s. The cluster was spending 10.7 ms of CPU on each sandbox, and starting the process was under a
quarter of that. Profiles showed no hot function. The time was in waking up: context switches, timers,
and a whole core of each machine in the network tunnel. So the cost was per message.

| for one sandbox | messages |
|---|---|
| the offer | 2 |
| the claim, to three witnesses | 6 |
| publishing `running` and `exited` | up to 4 |
| shipping the result | 2 |

A worker sees about one create a second, so nothing batches by itself. An offer could take an eighth
of a worker's room, which was 8 sandboxes on an empty fleet and 1 on a nearly full one. That is why
the cost rose as the fleet filled.

## Wrong guesses

- That gRPC's encoding and unary calls would be the cost, and streams the cure. They were about a
  fifth of a worker's profile. Go's monitor thread alone was more: it polls every 20 µs whenever the
  process is awake, and on a virtual machine each poll is an exit to the hypervisor. It was 28% of
  the workers' CPU and 21% of the ledgers'. `internal/platform/sysmon` gives that one thread a timer slack of 1 ms.
- That the slow path would be rare. With 25 ms counted from sending the claim, a busy machine looked
  like a dead witness, and the ledger was asked about one create in ten or more. Patience now starts
  at the first vote, and grows with how long that took.
- That `nice` on the workers would favour the tunnel. The kernel groups processes by session, so it
  did nothing. What did matter was that the sandboxes' cgroup outweighed all of a machine's workers
  together: the mean batch of creates took 23 ms before `b7bf92f` and 12 ms after (the second figure is
  from the first 33 s of a launch only).

## Options

| option | verdict |
|---|---|
| The scheduler sends the claims, for a whole client batch | About 4 messages in place of 8. But it needs reserve, claim and commit as separate steps, and a way for a worker to finish alone when the scheduler dies between them. Not built. |
| Fewer, larger cells | A batch of 100 keys is split by home cell, so 24 cells put 4 keys in an offer and 32 put 3. It costs nothing but blast radius. Used. |
| **Larger offers, by feedback** | The share of a worker's room that an offer may take now moves between 1/8 and 3/4: up when offers are accepted, down when they are refused. Chosen. |
| **News lingers in a large cell** | The ledger asks for 1 ms per worker, up to 1 s, so a large cell gets about one publish per worker per second, which it needed for the lease anyway. Results wait as long. A small cell is as prompt as before. Chosen. |
| **Witnesses on quiet machines** | `--preferred-witness`, which the design already had. Used in the large runs. |

## Why it collapsed rather than slowed

Each of these made more work out of being slow, and each now has a bound.

| amplifier | bound |
|---|---|
| Every offer slower than the hedge delay was sent again, up to six times | Each answered offer earns a quarter of a hedge (`scheduler/overload.go`) |
| A slow worker was shunned, so the scheduler dialled another, without limit | Dials are rationed while the pool has room, however slow |
| A claim started again every second, to three witnesses and three replicas | Each round waits twice as long, up to 4 s |
| A worker that was behind refused, and five more were tried | At most three that say they are behind |
| Clients retried what timed out | A cell with more creates overdue than it lately finished gets no more; the answer is 503 at once |
| Witnesses too busy to publish were replaced by others as busy, about once a second | A new panel keeps its seats for 5 s |

## After

The same fleet and rate at `62f83f0`, with batches cut so that each cell saw as many keys at a time as
it would at full size:

| | before | after |
|---|---|---|
| accepted | 63% | 100% |
| lost | 81,433 | 0 |
| p99 to accepted | never | 103 ms |
| a worker machine's CPU, 95% full | saturated | 40% busy |
| p99 from exit to read, once steady | 0.8 s | 1.8 s |

The last row is what the gain cost. Placement also sees freed slots up to a second later.

## It was not the end of it

The same fleet on slower machines (`f606fac`) was overloaded from 70 s on. It lost few leases, but stayed at 5-12 s to
accept for minutes, with each key being sent about six times: a backlog of 1 s was allowed, the client failed over, and every
repeat is a full offer and often a split vote. The backlog is now judged at 0.5 s, and over all cells together.

The first guess was that the new sizing of offers had made them small again as the fleet filled. The model of placement said
no: 0.29 offers for a create, where 0.25 is the least possible. The offer's share described above has since been
replaced; see [placement.md](placement.md).

On one machine, overload still cost leases, since a ledger's session weighed as much as one of a thousand workers'. With a
larger weight (`164a5a1`) three runs of three lost nothing; see [flat-cost.md](benchmarks/flat-cost.md). That commit
came with other changes, and was not measured alone.
