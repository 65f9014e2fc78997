# Leaving a scheduler in the middle of a command

**The problem.** A scheduler that hangs looks like a command that prints nothing. The Python SDK pinged it after 1 s, and then gave its commands 1 s more. The Go client only opened a new call every 5 s.
With one of two schedulers frozen under 16 agents, `test/starved/one_node_fails.py` had 16 commands over 1 s, and the slowest took 1.06 s. Agents with longer commands had seen 3.3 s.

**The change.** A scheduler that has calls waiting is pinged once it has said nothing for about 0.3 s, and its commands move as soon as another answers in its place. The slowest then took 0.17 s (one run each).

| choice | why |
|---|---|
| One timer for each scheduler | The SDK had one for each call, which fired every 30 ms while its scheduler was talking. |
| The first ping takes no token, and goes to that scheduler alone | Four quiet schedulers would use 13 tokens a second, and the budget has 10. |
| Output counts as an answer | A model that read the change saw that a ping could be slow only because output fills the link, and that the command would then move to and fro. |

## Each scheduler is cut from another worker

A client shunned a scheduler that did not reach one sandbox for all of them, so the last one left had nowhere to send its own cut's calls.

| option | verdict |
|---|---|
| Avoid a scheduler only for that worker | One that is cut from a thousand workers would be found a thousand times, at a second each. |
| The scheduler fails a call once its packets go unacknowledged | Not built. A link that suddenly gets slow looks the same, and a command with no key would fail in a harmless cut. |
| **Shun it, unless every other has a cut too. Then avoid each only for its own workers** | Chosen. The usual case is as it was. In the known test, unchanged, the longest wait was then 2.1 s, against its limit of 5 (one run). |

## A scheduler that reaches no worker

`deaf_scheduler_holds_creates` is still open, for callers of plain HTTP. Both clients leave such a scheduler by comparing it with another, which it cannot do for itself.
It could ask its ledger whether any worker has published since its own silence began, and give 503 if one has. That tells a cut from a stall or a slow link, but only after up to a second in a small cell. It was not built.
Nor was having the ledger call the same worker, which would be quick enough. Both fail in the likelier cut, in which the scheduler reaches no ledger either, and a lone scheduler would give 503 in a cut that it now waits out.

## One node fails

All of this ran on four cores of a machine that others were loading, with simulated sandboxes, and once unless it says otherwise. None of it is at the customer's size.

Through the SDK, `one_node_fails.py` makes 7 steps of 160 creates in 100 images, and about 3,000 commands on other workers.

| fault | slowest create, s | slowest command, s |
|---|---|---|
| none | 0.43 | 0.34 |
| a worker that is a witness, killed; frozen | 0.68; 0.74 | 0.24; 0.51 |
| a scheduler, killed (with no images); frozen | 0.17; 0.32 | 0.14; 0.42 |
| a ledger node, frozen | 0.57 | 0.16 |
| **a collector, frozen, twice** | **1.04 and 1.43** | 0.70 and 0.53 |

The last row misses the target, with 4 and 58 of 1,120 creates over 1 s. The 58 were in the step at which it woke. We did not trace it. A worker's first fetch of an image and a scheduler's renewal of a name are the candidates.

Through the Go client, at 100 creates a second, a scheduler, the ledger's leader, a collector and a witness were frozen in turn, and a scheduler was starved. The slowest start took 0.24 s, and commands 0.15 s at the p99.9. The slowest command took 4 s, which is how long the witness and its own sandboxes were frozen.
That run **broke `exec.answered` 14 times**. In the one case that we read, a command was killed 2 ms before its simulated sandbox reported its own end. The simulated runtime does end its commands first, and reports in a later turn (`lab/simulated/process.go`), which would explain that. It is not mended.

`workloads/one-of-each-dies.json` kills a leader, a witness, a scheduler and one more of 28 workers at once. Every second started all of its creates, and the slowest took 0.72 s.

Thirty batches of 1,000 at once, on a fleet of 360 slots, were all answered within 0.73 s. So the independent check's slow refusals in a flood were not reproduced, and nothing was changed for them.

## The frozen collector, traced in part

In five more runs the slowest create took 6.2 s once, as the freeze began, and otherwise 0.8 s or less. A scheduler that does not know a name asks one collector, and waits long for it, since the next would convert the image too.
It now asks the second as well after 550 ms, but only for an image that has been pulled (`names/second.go`). The first is not avoided for that, as it may only be busy converting.
Ten images were pulled through one scheduler, and then used through another while one of two collectors was frozen. The slowest create took 2.1 s before and 0.65 s after, in one run each. The wait at the waking was not seen again, and is not explained.
