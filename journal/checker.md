# The checker

The problem: judge 10 million sandboxes, recorded on over a hundred machines with no shared disk,
without believing anything that the system says about itself. [docs/checker.md](../docs/checker.md)
says what was built. Figures are from a 32-core machine that was busy with other work, at `cb2711b`
or shortly before, so they compare only within a table.

## Who is alive: locks, not /proc

The fence is a promise about the moment that processes die, and a killed process cannot report it.
The plan was to scan `/proc` for each worker's descendants.

| option | one pass over 16,000 | what else |
|---|---|---|
| List `/proc`, and read each `stat` | about 145 ms (9.0 µs each, measured on 5,700 real processes) | Twice that with an init in each sandbox. Needs workers' pids, and loses an orphan that changes parent. |
| List `/proc`, and read only new entries | about 11 ms (0.7 µs each), plus the reads | The same, and pids are reused. |
| **Each payload locks one byte of a file; ask who holds it** | 7.1-8.0 ms (`BenchmarkProbe`, real locks) | Chosen. |

An open file description's lock is inherited across `fork` and freed when the last holder dies, so
"descendants included" is the kernel's answer and not ours. It works on a read-only mount, and needs
no pid. Each worker has a root directory of its own, which tells us the worker without asking it,
and keeps the kernel's list of locks short. The observer probes every 50 ms, or as much less often as
keeps it under 5% of a core: about every 150 ms on a full host. A death is recorded as a bracket (last
seen alive, first seen gone), and a rule uses whichever end cannot accuse the system wrongly.

The price: only payloads are seen. A helper process that the runtime leaked is for its own tests.

Starts and ends go through a FIFO, because a duplicate could live and die between two probes. A
datagram socket was the other option, but a sandbox may be denied sockets (and with `--lean` it is).
A payload never waits for the FIFO. The observer empties it in one read, so a read that is short of
its capacity proves that nothing was dropped, and any other is recorded as a gap, which fails the run.

## The payload has no libc

| program, started 3,000 times, real | CPU each | page faults |
|---|---|---|
| The payload (2,344 bytes), leaving at its check of arguments | 0.15-0.23 ms | 3 |
| An empty `main`, static glibc | 0.85 ms | 27 |
| An empty `main`, dynamic | 1.02-1.06 ms | 50 |

That is as much as a whole sandbox costs, so libc would have been half of the benchmark. Readers verify
output at 4.5 GB/s on one core (`BenchmarkVerify`).

## Buckets

Rules join on three things: the key (nearly all), the ID (distinct keys get distinct IDs), and the
worker (capacity). Sharding by load machine was proposed. It leaves the last two joins unchecked,
and ties the number of checkers to the number of generators. Instead the *writer* sorts records into
256 buckets, and copies a few fields of each create and process to the buckets of its ID and its
worker. Then every rule is local to one bucket, but for those about rates, which add up per second.
There is no shuffle step: a checker fetches bucket N from every machine by HTTP GET. The feed gives
no key for a loss, so losses go to every shard; that is the one thing whose memory is not divided.

| made-up history of 30,000 workers (`BenchmarkCheck`) | time on 32 cores | peak memory |
|---|---|---|
| 5 million sandboxes | 3.7 s | not measured |
| 10 million | 8.2 s | 3.7 GB, with the writer in the same process |

Recording a create costs 0.9 µs. Memory is one bucket for each core.

## Rules that changed, and why

All are in `internal/lab/history/check`. None changed a limit.

- **Stricter, found by a planted bug.** A 3 s freeze of the ledgers made every worker "unhealthy", so
  those seconds had no room, and a stall in them passed. Only a fault that may lose sandboxes now does.
- **Stricter, found by a planted bug.** Only a key's last retry was judged, so a later success hid a
  run of errors. Now every try is.
- **Stricter, found in a real run.** Sandboxes waited over 2 s to start, and then their worker lost
  power, so they counted as lost under a fault. A loss or a kill no longer hides a queue (bug 6).
- **Stricter.** Refusals with room were excused by any fault. Now only by the loss of a ledger's quorum,
  of as many workers as a cell has witnesses, or by a split.
- **A new answer is allowed.** The fix for [bug 1](bugs-found.md) lets a create say that the state is
  `unknown`, flagged `stale`. The rule used to demand one of the four states. Skipping every reply that
  is flagged `stale` was proposed and turned down: `accepted` after `exited` still fails, flag or no flag.
  Someone else reviewed the change (`d96b060`), and found it as strict.

## Wrong guesses

I expected the key protocol to fail first. It gave no duplicate in any run. The bugs were nearly all in
*status*: three were one mistake, measuring a worker's silence from an event at the ledger (a message
arriving, a replica starting) and not from when the worker last spoke.
