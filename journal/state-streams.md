# How schedulers hear of capacity, and how large a cell is

Every scheduler needs a view of every worker's room. At the customer's size that is 300 schedulers
and 30,000 workers, each with news about once a second. If every scheduler hears every update, that
is 9 million messages a second, and it grows as the product of the two.

Sandboxes here are **simulated**. Nodes are real processes on one otherwise idle 32-core AMD EPYC
machine, with their files in memory. Each row is one run of `workloads/cost.json`, through the checker.

## Digests, or every update

| way | what a ledger replica sends to each scheduler that watches it |
|---|---|
| **digests** (chosen) | the whole cell's room in about three bytes a worker, 1 to 10 times a second, and less often as watchers grow |
| every update | one message for each publish as it is applied, and a digest once a second for who has joined |

Both are in `275cd05`, and `e914cf4` removed the second. It is the kind version of that design:
workers still pace their publishes, and a scheduler needs no connection to them.

With 1,000 workers of 8 slots, 100 schedulers and 4,000 creates a second, for each create:

| way | ledger's messages | scheduler µs | ledger µs | attempts | p99 to accepted, ms | checker |
|---|---|---|---|---|---|---|
| digests | 0.44 | 356 | 233 | 1.17 | 139 | passed |
| every update | 27.5 | 505 | 284 | 1.38 | 103 | refused with room, in 2 seconds |

Both missed the workload's limits once. Every update is 60 times the messages, but only 40% more scheduler CPU, which
we had not expected: on one machine they share packets. Its view is fresher, and yet it placed worse; the guess is
that all schedulers then go for the same newly freed slots. An earlier run with 100 workers on a busy machine went the
other way, with 44 refusals against none. We keep digests, since the messages grow with schedulers times workers.

    git checkout 275cd05 && make && export TMPDIR=/dev/shm
    SWARMBOX_TRIAL_STATE=updates scripts/cost 1000 4000 \
        '.fleet.workers[0].slots = 8 | .fleet.schedulers = 100'

## The size of a cell

The same 1,000 workers, 8 schedulers and 13,333 creates a second in batches of 100, at `b4d0a60`.
All four runs passed. CPU and messages are per create.

| cells | keys of a batch in one cell | p99 to accepted, ms | scheduler µs | ledger µs | worker µs | messages | shared writes/s | busiest replica's writes/s |
|---|---|---|---|---|---|---|---|---|
| 1 | 100 | 17 | 72 | 90 | 635 | 0.80 | 80 | 26 |
| 2 | 50 | 34 | 97 | 161 | 900 | 0.91 | 105 | 21 |
| 4 | 25 | 15 | 107 | 239 | 809 | 1.42 | 180 | 18 |
| 16 | 6 | 43 | 211 | 510 | 972 | 3.33 | 585 | 15 |

![Cost per create by the number of cells](benchmarks/flat-cost/cells.svg)

The row for 2 cells was run while the machine's host was busier, and its CPU is probably too high.

    for c in 1 2 4 16; do scripts/cost 1000 13333 . --cells $c; done

**Fewer cells cost less CPU, and fewer messages and writes.** There are two reasons.

- A client's batch is split by home cell, and an offer costs eight messages however many keys it has.
  The runs on many machines found the same: [cost is per message](messages-per-sandbox.md).
- A cell has a fixed cost: five processes, and about 37 writes a second to its ledger and the store.

We had guessed that a ledger's throughput would set the size, and `bench` still makes a cell for each
8,000 creates a second. It does not bind here: one cell took 40,000 a second from 100 workers, with
2.2 cores for its three replicas ([keys.md](keys.md)).

What does limit a cell is its failure. A ledger without a quorum for 10 s fences all of its workers,
and three frozen witnesses stop all of its keys. So use **as few cells as that loss allows**, each with
at least 750 creates a second if shared writes matter. Cells of over 1,000 workers were not measured
here, nor the time that a large cell takes to recover.
