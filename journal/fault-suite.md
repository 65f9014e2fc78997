# The fault suite

`test/faults`, written from the promises by someone who had not written the system. All runs are real
sandboxes on one 32-core machine that other work was also using. [bugs-found.md](bugs-found.md) has
what it found (9 to 15), and [guarantees.md](../docs/guarantees.md) the list of promises.

## Choices

- **A scenario is a plain workload file**, run by the `swarmbox bench` command, so anyone can repeat one
  by hand. Its `exercises` names rules that must have had cases.
- **No hooks in the system.** To kill a collector between write and commit, the ledgers are cut off
  first, and the test then finds the segment that was written in between.
- **No race detector on the nodes**, since the deadlines are promises. Ten scenarios ran once with it
  (`61479cf`), and it reported nothing.
- **Modest loads**, 20 to 40 creates a second and about 0.7 of a core, fixed before the first run. The
  soak has two at 600 a second.
- **No clock jumps.** No namespace covers the wall clock. They need machines of their own.

## Every run

| commit | what | outcome |
|---|---|---|
| `012d17e` | the suite, 14 at once | 25 of 27. Bug 10, and a wrong test. |
| `fff3b95` | the soak's five light scenarios | 2 passed. The three `mixed` refused creates in the same second, as the load average jumped past 130. One also showed a bug in the injector. |
| `61479cf` | ten scenarios, with the race detector | 9 passed, and a wrong test. |
| `ea8397d` | the soak's two busy scenarios | Both passed. Single faults: worst second 1.000, accept p99 34 ms. Outages: serving again within 4 s. |
| `8dceb74` | the suite, 16 at once | 17 of 29. Eleven had late starts in the same seconds. One was a wrong test. |
| `8dceb74` | the three `mixed`, beside that run | All refused creates: in those seconds, and one once more, in a start stall of 0.7 s. |
| `f606fac` | the suite, 16 at once | 15 of 29, again in the same four seconds. One also showed bug 13. |
| `f606fac` | those 14 and two more | All passed, with no change. That shows only that the stall comes and goes. |
| `3229d89` | the suite, 16 at once | 13 of 29. Bug 14. |
| `61479cf` | the suite on two cores, beside the runs above | 25 of 28, in 31 minutes. Two failed in those runs' stalls. One had starts over 3 s late in the burst after an outage. |
| `27033cd` | the suite, in waves | **29 of 29**, in 350 s. Serving again within 1 s of every outage. |
| `27033cd` | seven scenarios on two cores: the outages, those that had failed there, and the newest | All passed. |
| `27033cd` | the three `mixed` | Two passed. `mixed-1` showed bug 15. |
| `dd703df` | `mixed-1`, with bug 15 fixed | Passed. |
| `ca490f2` | the whole short suite, on the final code | 29 of 29 passed. |
| `ca2883e` | the suite, with a third of every core taken by a real-time thread | 29 of 29. |
| `ca2883e` | all but the outages, with 60% of every core taken | 24 of 25. *witness-disk-old-or-empty* refused 12 creates with room, probably for late starts: they took about 500 ms at the p99 in every cluster. |
| `5ed633e` | the suite, within all of `make test` from empty caches | 29 of 29. |
| `a8503a2` | the suite, with a third of every core taken | 28 of 29, and a wrong test: the proof of *collector-dies-before-commit*. |
| `94268a1`, and `b7955d0` three times | the suite, within all of `make test` from a fresh clone | 29 of 29, each time. |
| before `7e16056` | the suite twice, and five of the soak | Every failure was a late start or a refusal. Six came in seconds when other clusters' starts stalled too; seven came when we put twelve clusters on five cores. |
| `7e16056` | all of `make soak`, with [narrower excuses](narrow-excuses.md), seven at once on five cores of a busy machine | 41 of 45. *links-slow-together* lost its whole cell to a stall of Raft under 10% loss. *retentions-mixed* met a true 503 that its rule forbade. *mixed-1* refused 2 creates and *ledger-leader-cut* started 3 late, each in a second in which another cluster's starts stalled too. |
| `5ee0485` | the suite, five at once on those cores | 34 of 34. |
| `4a73d91` | four of the soak, with the fixes for its first two failures | Three passed. *slow-ledger* lost its whole cell, to [a fault in one of those fixes](slow-links.md#two-wrong-turns). |
| `64f7341` | the suite, five at once, with that mended | 34 of 34. |

No run had a duplicate, a wrong or missing result, a worker over its capacity, or a late fence.

**Clusters on one kernel are not independent.** We first blamed the stalls on the runtime's tests, but they
came back without those. We then suspected the fix of bug 10, but 96 spinning processes did not delay starts
under it. Stacks taken during a burst showed starts waiting for the kernel's cgroup lock, and a scenario with
an outage ends in about 500 starts at once. So those now run apart from the steady ones. That these bursts
caused the stalls is likely, and not proven. On a busy machine the suite can still fail, by late starts.

The tests that were wrong, and who checked their replacements, are in [replaced-tests.md](replaced-tests.md).
