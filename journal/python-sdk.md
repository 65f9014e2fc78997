# The Python SDK

The aim: one Python process creates 10,000 sandboxes a second and reads 5,000 results a second, and a
fault of the platform can never be scored as a program's failure.

This is the first design. [resuming.md](resuming.md) and [one-client.md](one-client.md) have what has changed since.

All figures are from commit `97792ad` on an otherwise idle 32-core AMD EPYC machine: a real cluster of 40
workers and 2 schedulers, with **simulated** sandboxes, so that starting processes is not the limit.
Results are 20,000 random bytes. There were three runs, and all are shown.

## What it does

`make bench-python`, through the blocking API, with every byte compared:

| | per second | Python's CPU for each |
|---|---|---|
| 200,000 creates, until all are accepted | 28,077; 30,769; 30,646 | 32-35 us |
| 50,000 results, read after all were accepted | 10,989; 10,209; 10,307 | 54-57 us |
| those 50,000 from submit to read, with 20 KB sent as well | 4,339; 5,518; 5,410 | 140-194 us |

The first two rows are separate moments. The third is the two in turn, with large requests, and one run
of it was under 5,000. Creates use a whole core of Python, so Python is their limit.

## Transport: gRPC in batches

HTTP would have needed no dependency and no generated code. Both were measured by
`sdk/python/benchmarks/transports.py`, which is in that commit and was removed afterwards. Its HTTP side is
a bare loop on one connection, with none of the SDK's bookkeeping. Neither side reads ahead.

| | per second | Python's CPU for each |
|---|---|---|
| results by gRPC | 13,234; 12,541; 12,796 | 38-40 us |
| results by HTTP and JSON | 2,314; 2,768; 2,474 | 120-146 us |
| creates in gRPC batches, through the SDK | 44,381; 46,201; 36,276 | 21-27 us |
| creates in HTTP batches | 31,166; 33,519; 28,003 | 6-9 us |
| creates in single gRPC calls, 200 at once | 4,582; 4,165; 4,007 | 304-345 us |

Results decide it: JSON and base64 cost three times the CPU, and miss the aim on one connection. For creates
either would do, and what matters is the batch: a call for each sandbox misses the aim.

The protobuf code is generated by an old compiler on purpose. A new one writes code that refuses to load
under any older library, and trainers pin theirs. The README's examples were run under grpcio 1.62 with
protobuf 4.25, and the tests run under the newest.

## Written once

The SDK is asyncio, and the blocking classes drive it on one background thread, taking their types and
docstrings from their twins. Generating blocking source from the asyncio source was not built: a run retries
in the background, so it would need threads and locks that the other does not have. Outcomes cross between
threads a page at a time. The rules for answers, results and losses are in `_tracker.py`, which does no
I/O, so the tests can give it orders that a cluster seldom does.

## Choices

- **Results are matched by ID, not by key.** Keys are kept for 15 minutes and results for a day, so a run
  whose name is used again can find in its feed another program's result under the same key. The cost is that
  a result which overtakes its create's answer must be held.
- **Minted keys are random.** Keys made from a job's position would resume with no help, but would bind
  new completions to old sandboxes. To resume, a trainer names its jobs.
- **The cursor only saves reading.** An outcome that lies behind it is fetched by ID.
- **A killed job is a loss.** Leaving a `with` block by an exception kills the run, and a trainer that then
  resumed would otherwise score exit code 137. The cost: killing a live trainer's run from outside makes it run
  those jobs again, up to twice.
- **An exec is never retried,** since it has no key. A cheap call first finds a scheduler that answers.
- **`/run_code` answers 504 at 8 s past the request's timeouts.** verl stops waiting at 10 s past them, and
  scores that as a failure without retrying. verl's own `check_correctness` (commit `b178a3cd5`), run once by
  hand against a cluster, gave its usual codes for right, wrong, crashing and endless programs.

## What the tests and trials found

- We trusted that every accepted ID reaches the feed. With a cell's only worker killed just after a create,
  no witness is left to tell of it: the sandbox read `lost` by ID, and `results()` hung. The SDK now looks up
  a sandbox that it has heard nothing of for 15 s, until it reads as started or lost.
- An exec that the fence killed ended with exit code 137, like any killed command. The worker now gives an
  error, which the SDK turns into `SandboxLost`.
- A dead worker breaks an exec at once, but the verdict takes 12 s, so the error was `Unavailable`. The SDK
  now waits for the verdict.
- Killing a run waits for every worker to publish, which made a batch of one job take 1.02 s. An unnamed run
  with nothing left to kill now skips it.
- Inspect sends a command of just over 1 MiB, which was our limit. It is now 1.5 MiB.
- Passing Inspect's suite did not make its `text_editor` work: that needs `/var/tmp` and `/etc/os-release`.
  The provider now asks for a writable root and makes them.

## Still weak

- An exec on a worker that hangs fails only after 63 s, when the scheduler's keepalive notices.
- Behind a resumed cursor, a lost result cannot be told from a late one, so the job is run again after 60 s.
- A write to a file is retried. If its first try was held up in a hung scheduler, it could land after a later write.
