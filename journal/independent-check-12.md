# The twelfth independent check

These runs used changes on top of 687ab01f that were never released. Options and mends that are named here may not exist.

Someone who had written none of the system ran all 51 plans of [test/independent](../test/independent/README.md) once, on `fe433887`, with seed 6217. They made 237,696 sandboxes in 18 minutes. The self-test passed, and no rule or plan was changed.

**18 plans held, and 33 broke a rule. None lost a stored result, gave wrong bytes or a wrong verdict, or ran a create's key twice.** Two lost a cell's live sandboxes (breaks 3 and 6).

**This run says little about deadlines.** To finish in time it ran six plans at once on 16 cores, beside other tests, and that was too many: the cores were full for 29 s of the median plan.
[The last check](independent-check-11.md) ran five on 32. No plan was run again, so every break stands. Later commits are not covered, such as the slower dialling of `36eb7c60` and the turns to kill a run of `dad8607d`.

These held: backlog, builds, cell-added, cell-drained, cpu-time, evictions, image-inits, inits, keys-move, large-images, piles, preload, replicas-move, requests, results-wait, slow-disks, snapshots, tenants.

Below, late starts are breaks of `not-queued`, and slow seconds are breaks of the three rules of the 95%. Those are put under cause 1 or 2 by whether the plan's cores were full for over a second, and were not traced one by one.

| plan | cores full, s | late starts | slow seconds | other breaks | cause |
|---|---|---|---|---|---|
| absent-cell | 58 | 1 | 7 | `lost-by-15s` 85 | 1, 7 |
| accept-loss | 42 | 103 | 32 | `answer-in-6s` 1, `refusal-quick` 10 | 1 |
| agents-rebuild | 14 | 1 | 4 |  | 1 |
| agents-storm | 32 |  |  | `sdk-runs-once` 8 | 3 |
| agents | 31 | 3 | 9 |  | 1 |
| bad-disks-rebooted | 49 | 48 | 14 | `answer-in-6s` 1, `refusal-quick` 1 | 1 |
| bad-disks | 50 | 24 | 17 | `answer-in-6s` 4 | 1 |
| calm | 0 | 11 | 5 |  | 2 |
| drains | 47 | 1 | 7 |  | 1 |
| expiry | 73 | 4 | 13 |  | 1 |
| freezes | 46 | 1 | 1 |  | 1 |
| hung-disks | 49 |  | 6 |  | 1 |
| images | 30 | 3 | 11 |  | 1 |
| kills | 41 | 90 | 22 |  | 1 |
| ledger-restarts | 42 | 14 | 3 |  | 1 |
| long-cuts | 37 | 22 |  |  | 1 |
| mistakes | 49 | 137 | 13 | `answer-in-6s` 3, `refusal-quick` 1, `status-answers` 33, `no-crash` 1 | 1, 3, 4 |
| old-disks-rebooted | 58 | 4 | 8 | `status-answers` 245, `no-needless-loss` 75 | 1, 6 |
| old-disks | 49 |  | 4 |  | 1 |
| overload | 47 | 1 |  | `refusal-quick` 31 | 1, 8 |
| paused-runs | 30 | 2 | 7 |  | 1 |
| pauses | 38 | 55 | 22 |  | 1 |
| rebuild | 50 | 156 | 45 | `refusal-quick` 12 | 1 |
| shares | 1 |  | 1 |  | 2 |
| short-cuts | 33 | 5 | 12 |  | 1 |
| slow-links | 29 | 183 |  | `slow-not-refused` 1 | 1, 9 |
| store-damage | 26 |  | 1 |  | 1 |
| store | 14 |  | 1 |  | 1 |
| storm | 32 | 7 |  | `drain` 1 | 1, 5 |
| stuck-cell | 57 | 1 | 1 | `answer-in-6s` 1 | 1 |
| surges | 1 | 1 |  | `slow-not-refused` 1 | 2, 9 |
| two-lives | 49 | 116 | 30 | `answer-in-6s` 2, `refusal-quick` 3 | 1 |
| zones | 58 | 3 | 2 |  | 1 |

## The breaks

| | what was seen | cause | whose |
|---|---|---|---|
| 1 | Starts were up to 4.7 s late, and some answers were late too. | The cores were full. The judge marks 744 of all 997 late starts as possible noise. | Mostly the check's |
| 2 | Starts were late with idle cores, even in *calm*. | Probably the kernel's locks on cgroups and mounts, while other plans started and stopped. | **The system's.** Probably the known `removed_cgroups_hold_up_starts` |
| 3 | In *agents-storm* the SDK ran 8 jobs again. In *mistakes* reads got 503. | Restarted replicas took 4.5 s or more to log their first line. In *agents-storm* an outage of 3 s became one of 8.5 s, so the cell was fenced. Each job had been dead for 11 s when it ran again. | **Open.** See below. |
| 4 | A worker died of SIGTERM, and did not drain. | It had been started 2 s before, and had not logged its first line. | Probably as 3 |
| 5 | A drain exited with 1 and "it has no lease", and said to keep its disk. | SIGTERM came 0.9 s after the worker had joined. A worker counts as having a lease only once its first renewal has made its enclosure, which probably had not finished. | **The system's. Open.** It loses nothing. |
| 6 | A cell's workers were fenced, which lost 75 sandboxes. | One replica was down, and another rebooted. | **The system's.** Known, `one_ledger_down_and_one_reboots` |
| 7 | After a whole ledger was paused for 16 s, batches of reads waited for about 7 s more. Their answers were true. | That is about a verdict's 6.5 s. But all six workers had joined again within 0.1 s, and why the reads still waited was not found. | **The system's. Open.** Akin to the known `no_quorum_delays_lost` |
| 8 | Refusals took up to 1.7 s in a flood, where 1.25 s is allowed. | Not profiled. The cores were full, but the last check saw the same. | **The system's. Open.** |
| 9 | One create in each of two plans was refused on slow links. | In *surges* the last worker said that its starts were late. In *slow-links* it said that it was full, just after three others had restarted. | Not traced further |

**Why a process starts slowly.** For 50 s of later plans, the threads of nodes under 5 s old were sampled. Those of nodes other than workers were runnable in 182 samples, and blocked in 29, always in reading the table of mounts.
Go's runtime reads that before `main`, and the read waits for a lock that any mount on the host takes. Workers were blocked there in 140 samples, and in making a cgroup in 50.
So break 3 probably comes from full cores and that lock, and a ledger on a host with no workers would be spared the lock. The slow replicas themselves were not sampled.

## The documents

`limits.md` and `security.md` were compared with the six pages that they became.

| the rewrite | now |
|---|---|
| said that a verdict on CPU time is the same on an idle host and a full one | It says that neighbours can make the same work cost more. |
| said that a sandbox always gets its request | It names the known exception. |
| said not to score any starved program that "failed" | Only its own exit code counts, as in the SDK. |
| dropped the loss of sandboxes at full size | It has this version's loss. |
| dropped that slow refusals fall short of the promise, and that a stuck cell holds room in other cells | Both are back. |
| narrowed a deaf scheduler's victims to HTTP callers, and had a failed read retire a scratch disk | Both are as they were. |
| dropped that only a commit can save a lease once a ledger with hung disks loses its leader | It stays out, since an extension now needs no leader. |

PROMISES.md names the new pages, and has eleven more rows: D73, D74, S27, I8, N6, N7, Y4, TN5, TN6, C4 and E5. **No plan checks any of them.**
