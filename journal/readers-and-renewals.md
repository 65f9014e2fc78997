# No reader and no checkpoint holds up a renewal

Real processes, with stand-ins for workers, all on three pinned cores of a busy 32-core Xeon.

    go test -run xxx -bench Renewal -benchtime 20x ./internal/ledger

## The problem

Reads and the log share one lock. An entry waits for every reader that holds it, and a `List` held it for a pass over all the
cell's records. The benchmark has a full cell: 1,000 workers, 1.5 million records and a checkpoint of 98 MB. These are a publish's
milliseconds in three runs each, mostly in turn. Up to 125 of them are the wait for the next write.

| beside | before (`64a65e6`): p99 | worst | after (`208ea82`): p99 | worst |
|---|---|---|---|---|
| nothing | 126-128 | 132-157 | 127-128 | 135-152 |
| a checkpoint | 127-128 | 185-224 | 127-129 | 145-150 |
| 200 callers of `List` | 4,084-5,155 | 4,608-5,822 | 134-137 | 150-161 |
| 200 callers, each reading 10,000 statuses | 3,254-4,722 | 3,881-5,643 | 320-332 | 467-979 |

In the last row the three cores are full, and the callers share a process with the workers. Lists are slower, 51-66 a second and not 91-117, since
they now get one core.

| option | verdict |
|---|---|
| A second copy of the state for readers | Not built. Twice the memory, and readers could still take every core. |
| Reads take turns, in steps of 256 answers or 16,384 records | `bb5a397`. Enough for lists. But 600 long status reads, taking turns, all finished together: a p99 of 958 ms. |
| **The same, with at most two long reads under way** | Chosen. |

Reading the code for other work that a client can cause found one more: each `KillRun` searched all those of the last 15 minutes, while the log waited. They are indexed now.
Two passes are still made in one step, though no client can ask for them: the expiry of records, and a list of the keys that the ledger itself decided.

## A replica steps aside for a checkpoint

We expected a checkpoint to stall its replica for most of a second. It is 0.1 s, but grows with the state. Copying records on write would
have touched every place that changes one. Instead the replica turns new requests away, lets those it has finish, and only then encodes.
Workers publish to the leader, which takes a checkpoint only if both followers have failed to.

## One read for all who wait

A linearizable read costs six messages between replicas. etcd shares a round among those who wait for it, but on a fast network hardly
anyone waits. So a replica now starts at most 200 a second, and a scheduler makes at most 200 status calls a second to a cell (`platform/batch`).
An idle one still asks at once. With 3,300 single `Get`s a second through five schedulers, three runs each in turn:

| | ledgers' cores | schedulers' cores | p50, ms | p99, ms |
|---|---|---|---|---|
| `987c312` | 1.26-1.34 | 0.86-0.89 | 3.5-7.5 | 18-34 |
| cheaper messages (`83a49df`) | 1.18-1.37 | 0.78-0.80 | 2.1-4.9 | 11-22 |
| and shared reads (`6fe8a60`) | 0.51-0.62 | 0.60-0.68 | 7.8-9.4 | 13-21 |

So a busy cell's reads cost under half as much, and take about 5 ms longer. Our first measurement showed no gain at all: a workload's
`status_reads` are sent a tick's worth to a call, so they were shared already.
