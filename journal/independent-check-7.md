# The seventh independent check

Someone who wrote none of the system ran all 29 plans of [test/independent](../test/independent/README.md) with seed 1, four at a time on 10 cores. The judge was not changed, and its self-test passed.
Other builds and tests ran on the machine's other 22 cores. The load average was 20 to 250 during the first two commits' runs, and fell to about 10 for the third's. Every run is listed.

**18 plans held, and 11 broke a rule.** No run lost a stored result, gave a wrong one, or ran a key twice. Ten of the 11 only missed deadlines, and one showed a known issue. A figure is of distinct sandboxes, calls or seconds.

| commit | plan | verdict | break |
|---|---|---|---|
| `262f9ad` | accept-loss | `not-queued` 42, `cells-independent` 2, `answer-in-6s` 1 | 1 |
| `262f9ad` | rebuild | `not-queued` 166 | 1 |
| `262f9ad` | agents-rebuild | `not-queued` 62 | 1 |
| `262f9ad` | two-lives | `not-queued` 127, `cells-independent` 1 | 1 |
| `262f9ad` | expiry | `not-queued` 20, `creates-go-on` 7 | 2 |
| `262f9ad` | slow-disks | `not-queued` 274 | 2 |
| `262f9ad` | ledger-restarts | `not-queued` 1 | 3 |
| `262f9ad` | long-cuts | not carried out: its large worker did not join in 20 s | 3 |
| `acefaea` | bad-disks | `not-queued` 130 | 1 |
| `acefaea` | bad-disks-rebooted | `not-queued` 70 | 1 |
| `acefaea` | old-disks-rebooted | `no-needless-loss` 372 | 4 |
| `acefaea` | agents, images, old-disks, store, store-damage | held | |
| `c443daf` | overload | `refusal-quick` 81, `not-queued` 10 | 5 |
| `c443daf` | agents-storm, backlog, calm, drains, kills, mistakes, pauses, piles, short-cuts, slow-links, storm, stuck-cell | held | |
| `c443daf` | long-cuts, again since it had no verdict | held | |
| `c443daf` | accept-loss, again and alone, to find the cause of 1 | held | |

The last run does not undo the first, and is not counted above. It differs in its commit as well as in its company.

## The breaks

| | what was seen | cause | known? |
|---|---|---|---|
| 1 | The creates that a repair had held back were accepted together, and started up to 4.1 s later than the 2 s allowed. | The cores were full: two to four clusters ended their repairs within seconds of each other. Alone, *accept-loss* never filled them, and no start came 0.7 s after its answer. | `stalled_host_delays_accepted_start`, added since. See below. |
| 2 | Accepted sandboxes waited up to 9.3 s to start, at first with idle cores. | A stalled kernel. Starts stopped in three clusters, and went on at about the same moment in all. Three minutes later the machine had 19,000 cgroups, and 800 helpers were waiting in `clone` or for the cgroups' lock. In *slow-disks* it came during a flood, which then filled the cores. | `stalled_host_delays_accepted_start`, added since. See below. |
| 3 | A worker with 1,200 slots did not join. Another, which had just restarted, took up to 6 s to start its first sandboxes. | Probably the same lock, since both were new and other workers' starts were on time. That is not shown. | The first is, as `worker_with_many_cgroups_is_slow_to_stop`. |
| 4 | A cell lost its sandboxes. | With one replica down, another rebooted, so the cell had no ledger for 10 s. | `one_ledger_down_and_one_reboots` |
| 5 | In a flood, refusals took up to 2.7 s, and ten starts were up to 0.4 s late. | The cores were full for those 2 s, in which *mistakes* also started a burst. | Not exactly. `late_flood_is_answered_late` speaks of 0.5 s. |

**The known issue `stalled_host_delays_accepted_start` now says that an accepted sandbox can wait for seconds on a busy or stalled host.** At `c443daf` none did. The last check filed such breaks under `stalled_host_keeps_sandbox_accepted` and `flood_queues_accepted_creates`, and both entries had gone.
But [the first's mend](bugs/stalled-kernel.md) only ends the wait at 18 s, and [the second's](bugs/flood-queues-accepted-creates.md) was tried only on simulated sandboxes. A worker learns that its starts are late only from those that it has already accepted.

Break 1 is larger than in [the last check](independent-check-6.md), where one plan was up to 1 s late. That had 14 cores and mixed its plans, so these runs cannot say whether a start now costs more.

## After the last mends

All 29 plans ran once more, at `e9e7abe` with seed 2, eight at a time on all 32 cores. Each ran once. The judge was not changed, and its self-test passed.
**23 held, and 6 broke a rule.** No run lost a stored result, gave a wrong one, or ran a key twice.

| plan | verdict | break |
|---|---|---|
| bad-disks-rebooted | `not-queued` 56, up to 1.9 s late | 6 |
| bad-disks | `not-queued` 39, up to 2.0 s late | 6 |
| two-lives | `not-queued` 35, up to 1.1 s late | 6 |
| rebuild | `not-queued` 3, up to 0.4 s late | 6 |
| slow-disks | `not-queued` 13, up to 0.8 s late | 7 |
| old-disks-rebooted | `no-needless-loss` 382, `status-answers` 147 | 8 |
| accept-loss, agents, agents-rebuild, agents-storm, backlog, calm, drains, expiry, images, kills, ledger-restarts, long-cuts, mistakes, old-disks, overload, pauses, piles, short-cuts, slow-links, store, store-damage, storm, stuck-cell | held | |

| | what was seen | cause | known? |
|---|---|---|---|
| 6 | As in break 1, the creates that a repair had held back were accepted together, and waited up to 4 s to start. Only the repaired cell's workers were late. | **The cores were never full**, so full cores are not the whole cause of break 1. Each worker started its first sandboxes at once, and the rest in bunches. Three clusters had their bunches at the same moments, which points to a wait in the kernel that they share. | `stalled_host_delays_accepted_start` |
| 7 | In a flood, with three workers' disks full, sandboxes waited up to 2.8 s to start. | Probably the same: the cores were not full, and different workers' starts came in bunches at the same moments. | The same. |
| 8 | Cell 0 lost its sandboxes. In the outage's last 2 s their statuses were up to 9 s behind, and said `stale`. | As in break 4: with one replica down, another rebooted and waited for it, so the cell had no ledger for 10 s. | `one_ledger_down_and_one_reboots` |

Which wait it is in 6 and 7 is not shown. A worker keeps only 16 network namespaces ready, which is about as many as started at once, and samples later in the run found processes waiting for the kernel's RCU (`exp_funnel_lock`), once 46 of them.
So the workers' own bursts may cause the stall, which the known issue does not say. These clusters put 96 workers on one kernel.

The five plans with late starts had none with the same seed at `0a4c639`, in [the last check](independent-check-6.md#after-the-last-mends). So a mend since then may have made those waits longer. None has been shown to.

[The wait has since been found](bugs/burst-waits-for-networks.md), and is older than those mends.
