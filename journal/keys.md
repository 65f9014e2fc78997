# Keys: witnesses, the ledger, or nothing

Every create has a key, and something must say which sandbox the key has. The brief forbids a
central store on the creation path, so the design uses [witnesses](key-protocol.md). They are the
hardest code in the system. This is what they buy, against the simple ways.

| way | who decides |
|---|---|
| **witnesses** (chosen) | three workers, and the ledger only if they disagree or one is silent |
| each | the ledger, with one etcd write for each create. The writes go side by side, so Raft shares its fsyncs |
| batched | the ledger, with all waiting keys in one write, at most 100 a second per replica. This is the witnesses' slow path |
| unpaced | the same without that limit: the next write starts as the last one ends |
| none | nobody. A retry is a new sandbox |

All five are in `275cd05`, and `e914cf4` removed the four that lost. To repeat the tables:

    git checkout 275cd05
    sed -i 's/{Epoch: req.Epoch,/{Epoch: req.Epoch, Fast: req.Fast,/' internal/ledger/trial.go   # see the end
    make && scripts/trial-keys 10000 && scripts/trial-keys faults

Sandboxes are **simulated**. Nodes, sockets, etcd and fsyncs are real, on one otherwise idle 32-core
AMD EPYC machine with one ext4 disk. Every run went through the checker. The traffic is
`workloads/cost.json`: Poisson batches, eight runs of uneven size, and 2% retries, of which 30% race
the original and some go to hot keys.

## Healthy

One cell, 100 workers, 8 schedulers, batches of 100, 8 s measured. Each row is one run, so
differences of a tenth mean little, and a p99 can double by chance.

| creates/s | way | to accepted, p50 / p99 ms | ledger CPU, µs per create | all roles' CPU | ledger writes/s |
|---|---|---|---|---|---|
| 2,000 | witnesses | 7.8 / 15 | 308 | 1,343 | 35 |
| | each | 15 / 29 | 765 | 1,677 | 2,010 |
| | batched | 8.0 / 13 | 381 | 1,193 | 92 |
| | unpaced | 7.5 / 12 | 377 | 1,191 | 92 |
| | none | 3.6 / 5.9 | 250 | 1,059 | 29 |
| 10,000 | witnesses | 6.2 / 13 | 88 | 547 | 59 |
| | batched | 11 / 23 | 163 | 593 | 235 |
| | unpaced | 8.7 / 70 | 169 | 590 | 256 |
| | none | 3.3 / 6.3 | 69 | 481 | 30 |
| 40,000 | witnesses | 9.0 / 39 | 56 | 441 | 155 |
| | batched | 17 / 83 | 96 | 421 | 246 |
| | unpaced | 13 / 109 | 99 | 406 | 428 |
| | none | 3.1 / 7.0 | 35 | 327 | 45 |

`none` broke the rule of one sandbox for a key 2,734, 6,104 and 18,439 times, as it should.
`unpaced` missed the workload's p99 of 100 ms at 40,000.

`each` was run later, on another machine of the same kind. At 10,000 and at 40,000 a second it had not finished when it
was stopped after 35 and 40 s, where a run that keeps up takes 19 s, and it had kept 17 to 20 cores busy. It has not been run under faults.

## Under faults

2,000 creates a second in batches of 20, on 24 workers. Each fault lasts 3 s, and so covers about
6,000 creates. A slow disk freezes for 200 ms at a time. The ways ran side by side on six cores
each, twice. A cell of the table has **the creates that did not start within a second**, and in
brackets the worst second's p99 to accepted, in ms.

| fault | witnesses | batched | unpaced | none |
|---|---|---|---|---|
| all three ledger nodes frozen | **7, 7** (3,034, 2,747) | 5,940, 5,320 (4,090, 4,090) | 5,299, 5,260 (4,090, 4,090) | 0, 0 (42, 21) |
| the ledger's leader killed | 0, 0 (252, 23) | 0, 0 (753, 559) | 0, 0 (415, 506) | 0, 0 (9, 6) |
| slow disks on all ledger nodes | **3, 2** (2,038, 1,239) | 979, 1,818 (2,038, 2,251) | 1,831, 1,641 (2,487, 2,251) | 0, 0 (7, 5) |
| one witness paused | 20, 0 (187, 187) | 0, 0 (76, 69) | 0, 0 (69, 69) | 0, 0 (57, 63) |
| a slow disk on one witness | 0, 0 (51, 46) | 0, 0 (28, 26) | 0, 0 (21, 19) | 0, 0 (9, 8) |
| slow disks on all three witnesses | 0, 0 (458, 458) | 0, 0 (51, 28) | 0, 0 (63, 19) | 0, 0 (7, 5) |
| all three witnesses paused | **6,998, 6,599** (4,990, 4,518) | 0, 0 (126, 69) | 0, 0 (114, 103) | 0, 0 (63, 114) |

No way lost a sandbox, and only `none` gave a wrong answer. The others all failed the checker's
`P12.no-stall` in this schedule, and the ledger's ways `P12.no-central-store` too. In those ways a
witness is only a worker, so the last four rows show what any three workers cost.

## What we learnt

- **The guarantee costs 3 to 6 ms at the median, and 14 to 35% more CPU** in the roles, before
  counting a real sandbox's own start.
- **A batched ledger is a real rival, which we had not expected.** One etcd group decided 40,000
  keys a second, for about the same CPU in all as witnesses, and about twice their latency. Raw
  throughput is no reason for witnesses.
- **The reason is what must be up.** The ledger's ways stop when two of its three nodes do, and feel
  every election and slow disk. Witnesses need either all three witnesses, or one and the ledger.
  They also take keys out of the log that carries every lease.
- **Witnesses move the weak spot; they do not remove it.** With all three paused, a cell's keys wait
  as they would for a frozen ledger. So seats are spread over hosts, and `--preferred-witness` exists.
- **A few split keys show in many answers.** With the ledger frozen only 7 creates started late, yet
  the p99 to accepted was 3 s. A key that the client races through two schedulers can split the
  votes and must wait for the ledger, and `CreateBatch` answers once, so the rest of its batch wait
  to hear of sandboxes that are already running. We infer this from the code and the counts. Since
  `b5a7852`, `CreateStream` answers the others without waiting. `CreateBatch` still waits.

We keep witnesses: they are the only way that meets the brief, and rides out a stalled ledger. A
system without that demand should batch keys into its ledger, and delete `internal/claim`.

## Limits of this comparison

- Runs are short. The ledger's ways hold every key for the retention of 15 minutes, in checkpoints
  and in an audit of all keys every 10 s. That cost had no time to grow.
- There is no network between nodes here. A real one adds one round trip to a claim by witnesses,
  and two or more to one through Raft.
- The ledger's ways still seat a panel, and retry a claim when it changes.

## A wrong result that we nearly kept

In the first runs `each` accepted nothing at any rate, which looked like a fine argument against a
central store. But its ledger was writing 2,000 times a second with ease. A field that had just been
added to the request was not copied, so every write was ignored. The `sed` above is the fix. With it,
`each` passed the checker at 1,000 creates a second on a busy machine, with 886 ledger writes a second
where `none` made 25.
