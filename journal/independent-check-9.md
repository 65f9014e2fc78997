# The ninth independent check

Someone who wrote none of the system ran all 33 plans of [test/independent](../test/independent/README.md) at `260856fa` with seed 5108, eight at a time on 32 cores. Each ran once, and the self-test passed.
The machine was not wholly quiet: a simulation that used about four cores began 40 s after the first plans.

**15 plans held, 14 broke a rule, and 4 could not be carried out.** Among 157,457 sandboxes, no run lost a stored result, gave a wrong one, or ran a key twice. At 0.4.0, 24 of 29 plans held with this seed.

| plans | verdict | break |
|---|---|---|
| the first eight: mistakes, accept-loss, rebuild, two-lives, bad-disks, bad-disks-rebooted, storm, agents-rebuild | `not-queued` 45 to 104 each, and the rules of the 95% | 1 |
| ledger-restarts, expiry | one second each under the 95% | 1 |
| slow-links, piles, backlog, long-cuts | not carried out | 2 |
| agents, pauses | `lost-by-15s` 33 and 131, and 8 lists that failed | 3 |
| old-disks-rebooted | `no-needless-loss` 142, `status-answers` 379, `creates-go-on` 1 | 4, 5 |
| overload | `refusal-quick` 28 | 6 |
| agents-storm, calm, drains, freezes, hung-disks, images, kills, old-disks, requests, results-wait, short-cuts, slow-disks, store, store-damage, stuck-cell | held | |

## The breaks

| | what was seen | cause | whose |
|---|---|---|---|
| 1 | The first 96 workers took about 26 s to join. For 40 s more, accepted sandboxes started up to 5 s late, with no fault and idle cores. In *storm* the p90 then fell from 1.2 s to 0.01 s. | Not shown. It ended at the same time in all eight, so it was the host's. A later look found helpers waiting for the kernel's cgroup lock. Each berth now has more cgroups, and cgroups of earlier tests may still have been going away. | **The system's, and new with this seed.** Workers went on accepting. `worker_with_many_cgroups_is_slow_to_stop` covers only the slow join. |
| 2 | A worker with 1,200 slots and `--spare-slots=500` did not join in 20 s, all four times. | Probably `stockUp` in `runtime/linux/spares.go`, which makes its cgroups and views before it joins. Its log does not say. | **The system's, and new**: it joined in time at 0.4.0. So slow links, piles of news, large backlogs and the end of the long cuts were **not judged**. |
| 3 | After a whole ledger's pause, `lost` came up to 4.4 s late. | A verdict waits 6.5 s from when the quorum is back: see [the extensions' cost](lease-extensions.md#what-it-costs). | Known, `no_quorum_delays_lost`, but *agents* held at 0.4.0. |
| 4 | Cell 0 lost sandboxes, and its statuses were up to 13 s behind. | One replica was down, and another rebooted. | Known, `one_ledger_down_and_one_reboots` |
| 5 | 62 of one second's 66 creates started. | A worker was killed just after it had accepted the other four. | The rule's, as in [the last check](independent-check-8.md#the-breaks). The verdict stands. |
| 6 | In a flood, 28 refusals took up to 1.52 s, where 1.25 s is allowed. | Not looked into. The first was of a batch of 1,000, in the plan's bursts. The cores were not full. | The system's. At 0.4.0 it broke 46 times, on full cores. |

## Before the run

The check gained four rules and four plans, for usage, freezes, hung disks, unreadable results, quick restarts and CPU requests. [Its other changes](replaced-tests.md#the-independent-check-before-its-ninth-run) have yet to be checked by a non-author.
Trials with seed 1 found two bugs, which were mended and did not recur: a peak of memory of 0, and a timeout that read `lost` after a freeze of 0.3 s.
In that trial *hung-disks* also showed break 3. No plan lasts long enough after a repair to be sure of seeing the 503 that stays until expiry.
