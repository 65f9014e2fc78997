# The sixth independent check

Someone who wrote none of the system ran all 29 plans of [test/independent](../test/independent/README.md) with seed 2, four at a time on 14 cores.
Other builds and tests ran on the machine's other 18 cores, with a load average of up to 270. Every run is listed. A plan was run again only on a mend.
No author of a mend had changed the check. Two errors of its judge were corrected and four allowances tightened, as [replaced-tests.md](replaced-tests.md) says, and every run was judged by the new rules.

**In their last runs, 26 plans held and 3 broke a rule.** No run lost a stored result, or ran a key twice. A figure is of distinct sandboxes, jobs or seconds.

| commit | plan | verdict | break |
|---|---|---|---|
| `b8a7cc9` | agents-rebuild, backlog, bad-disks-rebooted, slow-links | held | |
| `b8a7cc9` | agents | `no-needless-loss` 1, `result-in-60s` 1 | 1 |
| `b8a7cc9` | agents-storm | `sdk-runs-once` 1 | 1 |
| `b8a7cc9` | accept-loss | `not-queued` 45, `cells-independent` 1 | 4 |
| `b8a7cc9` | stuck-cell | `cells-independent` 1 | 5 |
| `2e284f3` | bad-disks, expiry, ledger-restarts, mistakes, rebuild, slow-disks, store-damage, two-lives | held | |
| `a631dfa` | calm, drains, kills, piles, store, storm | held | |
| `a631dfa` | old-disks | `status-true` 4, `result-true` 4 | 2 |
| `a631dfa` | images | `status-true` 1, `result-true` 1 | 2 |
| `a631dfa` | long-cuts | `status-true` 1, `result-true` 1, `kill` 1, `timeout` 1 | 2, 5 |
| `a631dfa` | old-disks-rebooted | `no-needless-loss` 376, `status-answers` 54 | 3 |
| `b7eda95` | overload, pauses, short-cuts | held | |
| `b7eda95` | agents, agents-storm, again on the mend of 1 | held | |
| `378fb94` | images, long-cuts, old-disks, again on the mend of 2 | held | |

Breaks 1 and 2 needed another test at the right moment, so those later runs do not show that they are mended. The mends' own tests do.

## The breaks

| | what was seen | cause | known? |
|---|---|---|---|
| 1 | Two sandboxes ran to their ends and read `lost`, with no fault. One result never came, and one job ran again. | The worker counted the host's kills by the victim's uid alone, and another test killed sandboxes that had the same uids. Reproduced. | New, and [mended](bugs/kill-from-the-host-reads-137.md). |
| 2 | **Six programs read `completed` with exit code 2, since they could not fork.** | Most likely the same shared uids, which also share a limit on processes. That was reproduced, but the other test was not identified. | New, and [mended](bugs/containers-share-uids.md) but for [an overlap by chance](bugs/same-uid-elsewhere-fails-forks.md): `same_uid_elsewhere_fails_forks`. |
| 3 | A cell lost its sandboxes. | With one replica down, another rebooted, so the cell had no ledger for 10 s. | `one_ledger_down_and_one_reboots` |
| 4 | Of the creates that a repair had held back, 45 started up to 1 s later than the 2 s allowed. | Probably the kernel, since the late starts of nine workers came together at two instants. No other plan had a burst then, so this is not shown. | As `flood_queues_accepted_creates` and `stalled_host_keeps_sandbox_accepted`. |
| 5 | In one second 40 of 44 creates started in time. A kill took 1.5 s, and a timeout 1.3 s. | A stalled kernel. In that second another cluster's starts took 1 s too. At the two kills, programs that ended by themselves took as long to go in all four clusters. | The starts are, as `stalled_host_keeps_sandbox_accepted`. The kills are not the system's. |

## After the last mends

All 29 plans ran again at `0a4c639`, with seed 2, up to nine at a time on 32 cores. The harness and its judge were as their last keeper left them, but an author of some mends started this run.
Four plans did not start at first, since the SDK was not installed, and were run once it was.

**27 plans held and 2 broke a rule.** No run lost a stored result, or ran a key twice. *accept-loss* and *stuck-cell* held, with no mend for breaks 4 and 5, so those stand.

| plan | verdict | |
|---|---|---|
| old-disks-rebooted | `no-needless-loss` 356, `status-answers` 214 | Break 3 again: `one_ledger_down_and_one_reboots`. |
| slow-disks | `status-answers` 1 | New, and [open](bugs/slow-ledger-disks-refuse-lists.md): `slow_ledger_disks_refuse_lists`. |
