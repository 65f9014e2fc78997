# A kill's attempts expire

**The problem.** A run's name can be used again once `KillRun` has returned, so no late attempt of that call may kill. A ledger knew a late attempt only by remembering its call. That failed in three ways:

1. Every cell that had the call had been repaired, and the attempt had no `began_us` (`undated_kill_comes_again_after_a_rebuild`).
2. A partial kill left a cell out, and the late attempt reached only that cell (`abandoned_partial_kill_hits_later_sandboxes`).
3. The call was older than `--retention`, and the run was paused. The pause's record still had the call, so even a dated copy passed as a retry, but the cancellation had expired and was logged afresh. This one was found by reading.

**The change.** A kill with a key needs `began_us`, and an attempt can reach a log only for 10 s after that. The ledger already voided a request 5 s after the scheduler had read its clock, so the scheduler just moves that reading back. No ledger or worker changed.
A call that leaves a cell out returns 12 s after its date at the soonest, unless it says that it is the `first_attempt`. The clients say so, and wait only after a retry. The special case for undated copies is gone.

| option | why or why not |
|---|---|
| A kill closes its run's name | It mends all three and removes the most code, but names must stay reusable. |
| Refuse undated kills, and no more | It mends only the first. In the second, the cell has had no later call, so the date is compared with nothing. |
| **Attempts expire, and the call waits 12 s** | Chosen. The known test of the second, given a date, went from shown to not shown (one run each). |
| The same, but wait 25 s | Exact: by then every worker has heard, or accepts nothing. But the independent check allows a partial kill 15 s, and a trainer leaves its block twice as late. |
| Let attempts expire after 3 s, so that the exact wait fits | A kill takes up to 7 s to reach the log over links with a second's delay, and would then never get there. |
| Tell workers each cancellation's age, so that they spare later sandboxes | A ledger lets one cancellation stand for another that began before it was committed. So the line would have to be its commit, which no replica's state has. A mistake there lets sandboxes outlive an ordinary kill. Not built. |

**What remains.** An attempt that comes within 8 s, to a scheduler that reaches only the left-out cell, is logged there in time. A worker that is also cut from that ledger, from then until after the return, hears of it late, and kills what it has accepted meanwhile.
The known test now has those four cuts, and shows it. Clocks that differ by over a second shorten the wait by as much.

**A trap.** A client that dated a call again began its patience again too. Once dates expire, a ledger that can read but not write would have held it for ever. So both clients now count their patience across dates.

## The break in *medley-rebuild*

[The thirteenth check](independent-check-13.md) took it for a new bug, "since cell 0 was not repaired". But that plan rebuilds cell 0 and then cell 1, about 40 s apart, and its client sends copies of calls from up to 20 turns back.
After the second rebuild no cell remembers a call from before the first, which is the first case above. Its record was not kept, so this is from reading the plan. One more run of the old code with that seed did not break the rule, in 3,860 cases.
Our first guess was the third case, since the sandbox was paused. But that plan's retention is 15 minutes.
