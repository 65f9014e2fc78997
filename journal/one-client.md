# What a user gets is what we measure

## The problem

The load generator had a client of its own, which left a silent scheduler in a tenth of a second and took each answer as it came.
The shipped clients waited 5 or 10 s for a silent scheduler, and for a batch's slowest key. And one Python process fell far short of the customer.

## The Go client

The generator's probe, its budget of failovers, its second connection for results and its streamed answers moved into `client/`,
and its own client was deleted. `client.Observing` shows every attempt, which is how the history still has them all.

- **An attempt on a silent scheduler is left running.** Cancelling it would be simpler, but the checker would no longer see
  whether its late answer agrees. It stays on the caller's goroutine, and only the failover gets a new one.
- **The deadline for silence grows with the shortest round trip seen.** A fixed 60 ms is right on one machine, and would call every
  scheduler silent from across an ocean. The latest round trip would not do: one pause would make the next take seconds to notice.
- **A lone create is a plain call,** which needs no goroutines for a stream at either end.
- **A refusal's `retry_after_s` is obeyed,** times 1 to 1.5, with no backoff on top.

At 2,000 single creates a second the generator, with its readers and observers, took 0.28 of a core before and 0.24 after. That is
one run each, simulated, on four cores of a busy machine, so it shows only that it is no dearer. Most of it is gRPC.

## The Python SDK

`make bench-python`, on an idle 32-core AMD EPYC, with every byte compared. Old and new ran in turn, three times each; the old one with
0.3 of the counts. Rates are with **simulated** sandboxes on 40 workers, and results of 20,000 bytes. The cluster changed as well as the SDK.

| per second | `987c312` | `96a9d29`'s SDK | aim |
|---|---|---|---|
| creates | 32,163; 30,910; 29,349 | 47,570; 46,849; 46,980 | 40,000 |
| results | 7,981; 10,093; 10,771 | 41,043; 38,765; 39,524 | 25,000 |
| both at once, requests of 2 KB | 7,236; 7,537; 7,740 | 16,203; **14,324**; 15,105 | 15,000 |
| both at once, requests of 20 KB | 4,524; 5,017; 4,497 | **9,327; 9,936; 9,638** | |
| execs, from 200 threads | 1,354; 1,417; 1,288 | 7,231; 6,678; 7,221 | 5,000 |
| execs, from 200 asyncio tasks | 1,719; 1,639; 1,654 | 30,505; 24,819; 30,028 | 5,000 |

| median ms, with **real** sandboxes | old (8 samples a run) | new (80) | aim |
|---|---|---|---|
| a job, from submit to result | 20; 21; 162 (the slowest took 390) | 11.1; 13.1; 12.3 (19) | 50 |
| `start`, then `result` | 372; 352; 356 | 16.6; 18.7; 17.0 | 50 |
| an exec | 5.9; 5.8; 6.1 | 5.0; 4.9; **5.1** | 5 |
| an exec after 60 ms of idling | | **6.0; 6.3; 5.9** | 5 |

A job's time was nearly all in the waits between the spool and the reader. No publish lies on that path, so a worker's linger was left alone.
A simulated exec takes 0.8 ms over bare HTTP and 1.8 through the SDK (four busy cores), which leaves about 3 of the 5 inside the sandbox.
After idling the SDK first asks whether the scheduler is answering, since an exec cannot be sent twice. We kept that, at 1 ms.

### What made the difference

- **Calls are the cost.** One takes 300 us or more of Python's CPU. So execs that are asked for together go in one `ExecBatch`, and
  `CancelExec` kills one of them alone. An exec also used to cost a `GetFleet`, and a new connection to its worker.
- **Pages are streamed,** so the scheduler fetches the next while Python takes the last.
- **A job's input is not given to protobuf,** which copied it three times. Jobs and results are no longer frozen dataclasses, which took 3 us each to build.
- **The window of unanswered creates** shrinks by one for each refusal. At first it could fall to 32 and grew by a half for each answer. A cluster
  that was shedding then got batches of 8, and a fifth of Python's time went on starting calls. Now it stays above 256 and grows by a sixteenth.

### What lost

We counted eight page faults for each result, and guessed that pages of 8 MiB were too large for the allocator and the cache.
So `9b10619` sent them in pieces of half a megabyte and bounded gRPC's reading ahead, and `1cf678e` removed both. One run each, on the same machine:

| | results/s | both at once | CPU for a result |
|---|---|---|---|
| in pieces, reading 4 MiB ahead | 16,234 | 10,096 | 71 us |
| whole pages, reading 4 MiB ahead | 24,041 | 13,092 | 48 us |
| **whole pages, gRPC left to itself** | 25,483 | 14,504 | 45 us |

Each message wakes three threads, and most of the faults were in gRPC's own threads, which do not hold the interpreter's lock. Tuning
`malloc` changed little either.

Helper processes and native code were not built. They would need a wheel for each platform or a second copy of every result, and all but one aim is met without.
That one, both at once, is bound by the interpreter's lock, at about 65 us a job. A trainer that needs more can use a process for each run.
