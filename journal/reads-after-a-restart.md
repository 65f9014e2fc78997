# Reads after the whole ledger restarts

Real: runs 15, 17 and 22 of [these](benchmarks/many-machines.md), and the [final check](final-check.md) on one machine.

A ledger that has been down does not know for how long. If a worker stays silent, its sandboxes may have been dead for an hour,
so the ledger must not say `running`. They may have been renewed a second ago, so it must not yet say `lost`. It answered 503 until its verdict, 12 s
later. The checker allows errors for 10 s after a fault. Small clusters never showed it, since their workers were back at once; 197 on a
machine that has lost power take up to 18 s.

| option | verdict |
|---|---|
| Allow the checker 12 s | A looser test. |
| Give the verdict within 10 s | The sandboxes are only promised dead by 10 s, so it could be false. |
| Go by the wall clock | A step of the clock would lose live sandboxes. |
| **Give it at 10.5 s**, as for any state that is overdue | Done. It still failed, by 0.5 to 0.7 s. |
| **Have the read wait** for a verdict that is near | Done in `845181b`, for verdicts under 2 s away. It holds the rest of the batch for up to 3 s. |

In run 22 that left 10 failed reads, where there had been 153. The one shown failed after 1.5 s. Our guess is that the scheduler had by then also asked a
replica that caught up later, and so thought the verdict far off; the logs were gone. Since `9a0db6f` near means 5 s.

That still left one read in 493,887, in the [final check](final-check.md#findings). The ledgers took 4 s to catch up, so the verdict came at 14.5 s, and the read gave
up after 3 s. The mistake was plain once seen: we had moved "near" to 5 s and left the wait at 3, which a scheduler's 4 s for a call would not let grow.

| option | verdict |
|---|---|
| Count the 10.5 s from the ledger's start, not from its catching up | Right for entries that were on some disk by then. But the state machine cannot tell which those are, and a mistake would call a live sandbox lost. Not built. |
| Give every status read a longer timeout | A ledger that is simply down would take as long to say so. |
| **The ledger answers at once that a verdict is near, and the scheduler asks again** | Chosen. Near means 6.5 s, and the wait is up to 7.5, so a read that waits gets its answer. The ledger's own loop went too. |

So errors end 4 s after the ledger has caught up. One that takes over 6 s to catch up would still fail the checker.
