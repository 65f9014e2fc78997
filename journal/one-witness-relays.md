# A claim goes to one witness, which batches it to the others

**Problem.** A create that comes alone took ten messages, and six were its claim: to three witnesses and back, each with an fsync.
Nobody upstream can batch them. At the customer's width a worker has 1.3 creates a second, and a scheduler five for each cell. The first place
where a cell's 1,700 a second meet is a witness.

| option | messages for a claim | |
|---|---|---|
| direct: the worker asks all three | 6 | `26db646` and before |
| a relay that starts a round for each request | 6, all at one witness | `9d6089d` with `batchEvery = 0` |
| **a relay that starts a round every 4 ms when busy, and at once when quiet** | 2, and a share of 4 | chosen: `9d6089d` |

A round needs no leader, so the relay is only a claimant that works for others, and the argument for safety is unchanged. It votes first, and carries
its own candidate to the other two. The model has that as `RELAY`. The round, the relay and a worker's tries are one machine
without I/O (`claim/round`), which production and the simulation both run.

Simulated sandboxes; a quiet 32-core AMD EPYC machine; gRPC between nodes; one cell of 300 workers and 16 schedulers; `singles.json` at 5,000
single creates a second for 8 s, in 8 runs with 500 status reads a second. Three turns each, all through the checker.

| | workers' cores | all cores | to accepted, p50 ms | p99 ms |
|---|---|---|---|---|
| direct | 11.6; 10.8; 10.7 | 17.1; 15.7; 15.7 | 12.6; 9.5; 7.2 | 101; 51; 27 |
| a round for each request | 8.2; 8.4; 8.5 | 17.3; 14.1; 14.3 | **5,458**; 27; 25 | **20,097**; 122; 117 |
| **every 4 ms** | 7.5; 7.4; 7.7 | 12.6; 12.6; 12.5 | 7.6; 7.5; 8.2 | 65; 17; 28 |

The relay takes a third off the workers' CPU, and its extra hop does not show in the latency. Without batching it is a bottleneck: one turn
collapsed, and lost sandboxes. Spreading relays over the three seats by key would ease that, but makes batches a third the size
and triples the connections. It was not built.

## What else it gains

- **Raced keys no longer split the votes**, since they meet at the first seat. A hedge or a racing retry needs the ledger only if that seat stalls.
- **The slow path is batched too.** With a seat silent, the ledger gets 250 calls a second from one relay, and not one for each create.
- A worker needs one connection for each cell, and not three.

## What it costs

A silent relay costs a claim 50 ms before the next seat is asked, where a silent witness cost 25. Patience runs from when a seat
*first* left a question unanswered, so each worker pays that once. It grows with how long answers usually take, or a cell that is
slow all over would be sent everything three times.

We had [turned this down once](hedging-and-the-ledger.md), as "two round trips and two fsyncs on every create". The two fsyncs need not be in turn:
the relay forwards its candidate before its own vote is durable.
