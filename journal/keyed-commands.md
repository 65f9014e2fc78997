# Commands that outlive their scheduler

**Problem.** A command lived as long as the call that started it. When a scheduler died, its commands were killed at some unknown point, and no client could send them again.
An agent sends hundreds in a rollout.

**No protocol is needed.** A create needs witnesses, since two workers may be offered one key. A command can only run on its sandbox's worker, and dies with it.
So that worker's memory is the one place for keys and output, and a scheduler stays a relay. The cost is that a worker which restarts knows nothing, and its sandboxes are lost by then anyway.

The options below were reasoned about, and only the chosen ones were built.

## Where output is kept

| option | verdict |
|---|---|
| A file on the worker's disk | Room for far more. But it shares a disk and a journal with the spool, so a payload that prints could stall or fill what results depend on, and it would need a budget of its own. |
| A ring for each command | Hundreds of commands make hundreds of rings, so the bound is per command and not per sandbox. |
| Drop only what the client acknowledges | Exact, but `curl` never acknowledges, and its command would stop at the bound. |
| **One log for a sandbox, of 1/16 of its memory** | Chosen. A worker's total is then bounded by what it declares. |

The hard case is a fast printer whose scheduler has just died: if the oldest output simply made way, what was in flight would be gone in milliseconds.
So output that has not been sent may fill only half of the log, and then the command waits. The other half is always what was sent last. Every command may
have one piece unsent whatever the others hold, or a forgotten server would stop all later commands. What is dropped gives 410, and is never skipped.

## Smaller choices

- **One offset for both streams.** Two would let a second reader see another interleaving.
- **A kill can overtake its command**, as when a client cancels during a failover. So signal 9 for an unknown key records it as killed.
- **Stdin has offsets too**, and is separate calls and not a stream, which HTTP/1.1 and the gateway's one request to a call would not carry.
- **Stdin goes through a pipe**, fed by a thread of the visitor. It was a file in the worker's memory, which a payload could keep. The worker cannot write to the pipe itself, since
  [the sandbox can hold its lock](helpers-out-of-reach.md).
- **One visitor stays** to discard what background processes print, where one for each command did.
- **An idle sandbox has no program.** `sleep infinity` ended whenever an agent ran `pkill` or the kernel wanted memory.

## The last output

When a sandbox ended, its init killed the visitors with everything else. What was in a command's pipes, or in its visitor's hands, was lost: 131,072 of 307,200 bytes in the test, and all of stderr.
Only the chosen option was built.

| option | verdict |
|---|---|
| The worker keeps the pipes, and reads what is left | A piece that the visitor had read and not sent would be a hole in the middle. |
| Kill everything but the visitors | `kill(-1)` cannot spare them, unless it is called as the sandbox's user. That differs for images, and cannot work without root. |
| **The init asks the visitors to drain, and waits up to 0.5 s** | Chosen. A visitor enlarges its socket's buffer, so it does not wait for the worker. The price: if the sandbox locks a pipe, its other background processes live that much longer. |

Stderr is still sent first. A reader whose worker dies has only a prefix, and the checker can verify stdout only with the line that the payload wrote to stderr before it.

## On nine machines

`workloads/agents.json` at `df15834`, in [this layout](../workloads/layouts/agents.json): **real** sandboxes, not lean, on nine virtual machines of 8 cores (AMD EPYC), whose tunnelled network has a round trip of about 2 ms.
There were 180 workers and 6 schedulers, and about 2,600 commands a second. After a calm minute, five schedulers and six workers were killed, and one scheduler was paused. These are all the runs that were made.

| run | peak live | commands | added with no fault: median | p99 | at all times: p99 | longest | ran twice, or wrong output |
|---|---|---|---|---|---|---|---|
| 1 | 11,247 | 256,863 | 6.0 ms | 15.7 ms | 36.2 ms | 5.0 s | 0 |
| 2 | 11,281 | 257,315 | 7.0 ms | 18.1 ms | 16.8 ms | 5.0 s | 0 |
| [3](benchmarks/agents.json) | 11,247 | 256,973 | 7.0 ms | 18.4 ms | 18.8 ms | 5.0 s | 0 |

The aim was a p99 of 20 ms, so there is little to spare, and single seconds were over it, most of them while the sandboxes were being launched. In run 1 the p99 stayed at 35-65 ms from the first kill on, and
that is not explained. The longest is the paused scheduler: the Go client finds a hang in the middle of a command only by calling again after 5 s of quiet.
On one machine a command adds 3.9 ms at the median and 7.2 at the p99 (*commands-outlive-schedulers*, one run).

The checker's rules for commands were written by the author of this code. Each has planted bugs, but nobody else has read them yet.
