# What a single create costs now

Many changes made these figures: the [transport](transport.md), [fewer threads](thrift.md), [one witness that relays](one-witness-relays.md),
offers that single creates share, and one poll for each scheduler and cell. They landed side by side, so their shares of the gain are not known.

All runs are of **simulated** sandboxes, through the checker, on an otherwise idle 32-core virtual machine (AMD EPYC): 300 workers
and 16 schedulers unless it says otherwise. Runs are listed in order. CPU is the whole machine's, the load generator included.

## Against `987c312`, in turn

The new commit is `7b13e41`.

| | `987c312` | now |
|---|---|---|
| **`singles.json`**: 20,000 a second for 30 s, one to a call | collapsed, and was stopped after 110 s, three times | passed three times |
| accepted a second | 3,803, 5,068, 4,797 | 20,004, 20,010, 20,010 |
| p99 to accepted | 25 s by the last second of the 30 | 46, 48, 37 ms |
| ms of CPU a create | no report; 2.7 in earlier, shorter runs | **0.78, 0.84, 0.84** |
| **The same, 100 to a call**, for 10 s | failed, passed, passed | passed three times |
| p99 to accepted, ms | 137, 74, 88 | 18, 19, 24 |
| ms of CPU a create | 0.84, 0.81, 0.86 | 0.41, 0.42, 0.38 |
| p99 from exit to read, ms | 875, 824, 824 | **1,342, 1,315, 1,315** |
| **`one-host-simulated.json`** at 60,000 a second, its first 15 s | failed three times | passed three times |
| started a second | 49,794, 59,576, 59,290 | 61,020, 61,030, 61,037 |
| p99 to accepted, ms | 17,658, 6,274, 3,853 | 33, 32, 30 |
| cores | 21.4, 25.2, 26.0 | 14.4, 13.4, 14.0 |

The old commit has held 60,000 on other days' machines, so this one was slower than those. In its first run there the history
had gaps, and rules on answers were broken too; that was not looked into. Results take half a second longer to be read than they did.

In a single create, workers take about 0.42 ms, schedulers 0.20, the generator 0.14 and ledgers 0.10.

## The highest rate

`singles.json` cut to 15 s, at `f5cb8b7`. Every run started all that it was offered, in every second, and broke no promise. Those that failed
missed only the limit of 100 ms on the p99.

| creates a second | cells | p99 to accepted, ms | ms of CPU a create |
|---|---|---|---|
| 25,000 | 4, the default | **189, 183**, 73 | 0.77, 0.65, 0.68 |
| 30,000 | 4, the default | 52, **153** | 0.59, 0.57 |
| 30,000 | 2 | 63 | 0.52 |
| 35,000 | 3 | 96 | 0.51 |
| 40,000 | 3 | **242** | 0.48 |

**So 20,000 is the highest rate that held every time, 35,000 held once, and the aim of 40,000 is missed on latency.** The limit is waiting for a core:
threads queue once about 20 of the 32 are busy. The machine's host was busy too: in three of the four pairs of runs,
its cores waited 100 to 160 s in all for the host's, against 11 to 40 s in each run at 20,000.

A create gets cheaper as the rate rises, since more share each offer and each round of votes. What does not shrink is the public gRPC call, at both ends,
and one wake-up of a worker for each exit.

## From 2 cells to 24

Once each, for 8 s, at `f5cb8b7`.

| ms of CPU a create | 2 cells | 24 cells |
|---|---|---|
| the cluster grows with its cells: each has 25 workers, a scheduler and 100 creates a second | 5.5 | 5.6 |
| the same 300 workers and 5,000 creates a second, cut into more cells | 1.6 | **3.2**, and a p99 of 140 ms |

So adding cells as a fleet grows adds no cost, but cutting a fleet into more cells than it needs does. A cell's ledgers take 0.2 of a core however little
they do, and its witnesses have fewer claims to put in each round. The first row is so dear because its cells are a sixteenth as busy as the customer's;
that also leaves it little power to show a small growth.
