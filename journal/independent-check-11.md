# The eleventh independent check

Someone who had written none of the system ran all 51 plans of [test/independent](../test/independent/README.md) with seed 5108, five at a time on 32 cores. The self-test passed.

**On their first run 34 plans held, and 17 broke a rule. None lost a stored result, gave wrong bytes or a wrong verdict, or ran a key twice.** A known issue lost 60 live sandboxes.
Reading the code found [one wrong verdict](#a-wrong-verdict-that-no-plan-covers), which is mended.

The last mends landed during the run, so it used three builds: **A** is `74a216ac`, **B** is `8fb892a1`, and **C** is `f703111e`. Only two plans ran on C, whose one further mend is about moved replicas.

| build | held on their first run |
|---|---|
| A | agents-rebuild, agents-storm, backlog, bad-disks, builds, images, inits, keys-move, ledger-restarts, long-cuts, piles, preload, shares, short-cuts, slow-disks, slow-links, store, store-damage, storm, tenants |
| B | absent-cell, agents, bad-disks-rebooted, calm, cpu-time, expiry, hung-disks, large-images, old-disks, pauses, requests, results-wait, stuck-cell, zones |

*inits* and *preload* held on B too. Below, late starts are breaks of `not-queued`, and slow seconds are breaks of the three rules of the 95%.

| plan | build | late starts | slow seconds | other breaks | cause | later runs |
|---|---|---|---|---|---|---|
| cell-added | A | 121 | 33 | `status-answers` 484, `recovers` 1 | 1, 3, 4, 5 | held on B |
| cell-drained | A | 95 | 51 | `refusal-quick` 9 | 1 | held on B |
| image-inits | A | 48 | 27 | `refusal-quick` 4 | 1 | held on B |
| paused-runs | A | 20 | 7 | | 1 | held on B |
| replicas-move | A | 109 | 32 | | 1 | held on B and C |
| accept-loss | A | 8 | 5 | | 2 | |
| drains | B | | 1 | | 2 | |
| freezes | A | 19 | 2 | | 2 | |
| kills | B | | 1 | | 2 | |
| mistakes | A | 6 | | | 2 | |
| rebuild | A | | 5 | | 2 | |
| snapshots | A | 3 | | | 2 | held on B, with a stricter rule |
| surges | A | 262 | | | 2 | held on C, beside only one plan |
| two-lives | A | | 1 | | 2 | |
| old-disks-rebooted | B | | | `no-needless-loss` 60, `status-answers` 229 | 6 | |
| overload | B | | | `refusal-quick` 25 | 7 | |
| evictions | B | | | `recovers` 1 | 8 | |

The later runs were made on a quieter machine, to find causes. No mend addressed those breaks, so they stand.

## The breaks

| | what was seen | cause | whose |
|---|---|---|---|
| 1 | Starts were up to 3 s late. | The first five plans ran beside the Go tests, at a load average of up to 457. The cores were full for 14 to 31 s of each. | Mostly the host's |
| 2 | Starts were up to 1.24 s late, with idle cores. | Probably the kernel's `cgroup_mutex`. In stacks that were sampled during later plans, starts waited most often for that, while cgroups were made and removed. | **The system's.** Known, `removed_cgroups_hold_up_starts` |
| 3 | One `List` got 503 with no fault, just after `cell add` changed the map. | Its scheduler knew the new cell while that still waited for the others to log it. | **The system's. Open.** The call can be retried. |
| 4 | Reads of 483 sandboxes got no answer from a scheduler that had been restarted. | It took 10 s to log its first line. | Probably break 1 |
| 5 | The new cell started nothing for 11.6 s. | The rule counted from before that cell existed. | The rule's. [Changed](replaced-tests.md#the-independent-check-in-its-eleventh-run). |
| 6 | A cell's workers were fenced. | One replica was down, and another rebooted. | **The system's.** Known, `one_ledger_down_and_one_reboots` |
| 7 | Refusals took up to 1.8 s, where 1.25 s is allowed. | One scheduler got 30 batches of 1,000 at once, in a flood. Not profiled. [The ninth check](independent-check-9.md) saw the same. | **The system's. Open.** |
| 8 | A cell started nothing for 10.3 s. | The flood ended with a large batch, whose programs held memory on all six of its workers until later. The other cell took the creates. | The rule's, which knows nothing of a full cell. It stands. |

## A wrong verdict that no plan covers

A command with `cpu_time_s` that ran alone was charged all that its sandbox had used by the time the worker read its exit. So one that left a busy process behind read `completed` with 0.005 s,
but `cpu_limit` with 1.09 s if its worker was paused across its end. That was seen on a real cluster.

The worker now takes off the most that the sandbox can have used since the end. Taking off only the time of the processes that remain would miss those that have ended meanwhile.
`TestACommandIsNotChargedForWhatItsOrphansUseWhileItsWorkerIsLate` fails without the mend.

## What the check gained

The authors of pauses, builds, tenants, cells and preload had added their own rules. These were the gaps:

| gap | now |
|---|---|
| The clients of pauses and preload dropped every failed call, so a loss with no fault passed. So did a run in which no job was warm. | Each such call is judged, and some job must be warm. |
| Nothing tried a paused sandbox's timeout, its CPU or its 429s. | `pause-lends`, `pause-answers` |
| A stranger never listed, paused or killed a run. | `runs-apart` |
| Nothing tried shares or caps. | *shares*. It asks for 80% of a share, since the documents admit 82%. |
| No cell was added or wholly drained, and no replica moved. | *cell-added*, *cell-drained*, *replicas-move* |
| Nothing looked for traces in images. | *image-inits*. It cannot see whether an init really stayed. |
| No link got slower in a surge, and no flood began in a stall. | *surges* |
| Two promises had other promises' numbers. | The self-test refuses that. |

Reserves, priorities, revoked tokens, a build's secrets and tags, and the dropping of templates are still not tried. They have dashes in PROMISES.md.
The judge still does not know a key's home once keys have moved.
