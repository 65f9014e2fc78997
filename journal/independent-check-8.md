# The eighth independent check

Someone who wrote none of the system ran all 29 plans of [test/independent](../test/independent/README.md) at `5140780` with seed 1, eight at a time on all 32 cores of a quiet machine. Each ran once.
The judge and the plans are as at `10a504b`, and the self-test passed. The cores were never full.

**27 plans held, and 2 broke a rule.** Among 161,292 sandboxes, no run lost a stored result, gave a wrong one, or ran a key twice. A figure is of distinct sandboxes or seconds.

| plan | verdict | break |
|---|---|---|
| old-disks-rebooted | `no-needless-loss` 374 | 1 |
| kills | `creates-go-on` 1 | 2 |
| accept-loss, agents, agents-rebuild, agents-storm, backlog, bad-disks, bad-disks-rebooted, calm, drains, expiry, images, ledger-restarts, long-cuts, mistakes, old-disks, overload, pauses, piles, rebuild, short-cuts, slow-disks, slow-links, store, store-damage, storm, stuck-cell, two-lives | held | |

## The breaks

| | what was seen | cause | known? |
|---|---|---|---|
| 1 | Cell 0 lost its sandboxes. | With one replica down, another rebooted and waited for it, so the cell had no ledger for 10 s. | `one_ledger_down_and_one_reboots` |
| 2 | In one second 74 of 78 creates started, which is 94.9% where the rule demands 95%. | A worker accepted five creates of one batch, and was killed 6 to 22 ms later. Four had not been seen to start. They read `lost` 1.6 s later, reached their feeds, and never ran again. The other 74 were on time. | No entry covers it. See below. |

**Break 2 shows no stall, and no wrong answer.** A sandbox is lost with its worker, whether or not it has started. [Guarantee 10](../docs/guarantees.md) does not promise its 95% for a worker's death.
The rule demands it there too, since the brief forbids a stall, and counts these four as late. So at 78 creates a second, a kill that lands just after a batch breaks it.
The rule was not changed, and the verdict stands. A replacement would count a create as on time if it was accepted in time by a worker that was killed within that second, and a non-author would have to check it.

## Late starts

No plan broke `not-queued`, in 133,416 cases. In [the last check](independent-check-7.md#after-the-last-mends) five did, on the same cores and eight at a time, before [the mend of the wait for networks](bugs/burst-waits-for-networks.md).
That is one run of each plan, with another seed than theirs. It says nothing of a busy host, for which `stalled_host_delays_accepted_start` stays open.

## After the last mends

All 29 plans ran again at `5c76c18b` with seed 2, once each, eight at a time on the same quiet cores. The judge and the plans were unchanged, the self-test passed, and the cores were never full.
Since `5140780` only [the bench's load generator](bugs/bench-cancels-its-racers.md) and documents had changed, so this tries the same nodes with another seed.

**28 plans held, and 1 broke two rules.** Among 164,129 sandboxes, no run lost a stored result, gave a wrong one, or ran a key twice. No plan broke `not-queued`, in 136,501 cases.

| plan | verdict | break |
|---|---|---|
| old-disks-rebooted | `no-needless-loss` 379, `status-answers` 188 | 1 |
| accept-loss, agents, agents-rebuild, agents-storm, backlog, bad-disks, bad-disks-rebooted, calm, drains, expiry, images, kills, ledger-restarts, long-cuts, mistakes, old-disks, overload, pauses, piles, rebuild, short-cuts, slow-disks, slow-links, store, store-damage, storm, stuck-cell, two-lives | held | |

Both are break 1 again, the known issue `one_ledger_down_and_one_reboots`. The rebooted replica logged that it was waiting for the one that was down, and cell 0 had no ledger for 10 s.
All 379 losses were in that cell and that time. In the outage's last 3 s, statuses of that cell were up to 9.2 s behind, and said `stale`, as in [the last check](independent-check-7.md#after-the-last-mends).
Break 2 did not recur. Nothing was changed for it, so its verdict stands.
