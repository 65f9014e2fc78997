# Starts take turns, oldest first

**The problem.** One worker machine of the customer's run (400 workers, 8 cores) loses 70% of its CPU for 40 s. It may refuse, but what it accepts must start within 3 s.
[Shares and admission](host-cpu-shares.md) left 125, 3 and 0 of 47,000 starts later than that. The mean wait was under a second, so the fault was the spread.

## Where the time went

We timed each stage of every start that took over 300 ms, and sampled the kernel stacks of whatever was runnable or blocked. That was on 27 workers and 2 cores, with 75% taken by a real-time process, on a machine that others were loading.

| the slowest starts, in ms | in the worker | the init's namespaces and mounts | joining cgroups, and exec |
|---|---|---|---|
| 3,342 | 0 | 2,132 | 1,208 |
| 3,341 | 248 | 2,404 | 686 |

Workers were hardly ever waiting for a CPU. Inits were, dozens at a time, in `setns`, `unshare` and `put_mnt_ns`, which all take the host's one lock on mounts.
From the kernel's source we infer the rest. A running thread may take that lock ahead of those that sleep on it, and each sleeper must first wait for a CPU. So most starts pass, and those that once fall asleep stay in a slow line, several times over.
The gate on starts did nothing against this, since its passes expire after 10 ms.

| tried | outcome |
|---|---|
| Our earlier guess: only admit fewer | At the machine's size, 0, 0 and 11 starts over 3 s. |
| The old gate, with 6 passes that last 300 ms | A start then spent 70 ms in the kernel, in place of 700, and as many started. But that gate is a race too: the worst waited 4.2 s at it. |
| **Four turns for each core, given oldest first across the host** (A) | At the machine's size, the worst start took 1.6 and 1.8 s, with a p99 of 1.3 s. |
| **And no allowance for a burst while most starts are late** (B) | The worst took 1.2 and 1.4 s, with a p99 of 1.1 s. As many were accepted, about 48,000. |

A and B ran in turns, twice each, on a quiet machine. B is half of the patch that was once dropped. Its other half, which broke `TestTheBurstAfterAStallIsWaitedOut`, is not needed.
On a later build, whose starts are also cheaper, the same script passed three times in three, with a p99 of 669, 105 and 107 ms. That host refused one create in all, so 70% no longer overloads it.
On the shared machine the small case still had starts of 3 to 4 s with turns, all inside the init. Others' tests were using the same lock there, and no turn of ours orders those.

## How the line works

It is a ticket counter and an array of turns in a shared page. Each start takes its ticket as it comes. A mutex for each worker, as the old gate has, would send a worker's second start through the whole line again.
A stopped worker cannot be told from a slow one, so turns expire: after 50 ms if nobody answers, and 250 ms after that. An expiry only lets one more start in.

**The cost.** A start that sleeps for its own reasons, such as a slow disk, holds its turn too. If all do, the host starts 16 a second on each core.

A group counts as started after 250 ms, so none was ever late, and a flood of them would have queued their services without bound. Admission now counts each service, and the line's own length.

The old gate stays behind it. On 32 cores the line has 128 turns, which is more than the lock on mounts can use.

## A stopped worker closed its host

This was the unexplained "one frozen worker of four holds up most of a step's creates in images". There were two causes, and `test/starved/one_node_fails.py` showed both.

1. **Its waiting starts counted against its host** for 3 s. The others saw old starts and few finished, took the host to be slow, and refused everything. All 160 creates of the *next* step waited, up to 3.1 s.
   Starts now go in order, so one that is prompt proves that older ones are not waiting for the host. Those are no longer counted. The step then took 0.45 s.
2. **Each offer needed its own token to be hedged.** An offer has one image, so a step in 100 images sent the frozen worker 40 offers, against a reserve of 16 tokens. 23 creates waited for it to wake, 4.2 s.
   Now one token pays for finding that a worker or a host is silent, and its other offers move for nothing, if a later offer has been answered quickly. Without that condition, a stall of every host would have each create hedged eight times. The step then took 0.29 s.

Each figure is one run.
