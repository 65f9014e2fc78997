# The fifth independent check

Someone who wrote none of the system listed its promises as they stood at 8b3fe9f (0.3.0), and wrote a harness that checks them with every node as its own process.
Both are in [test/independent](../test/independent/README.md). The check is repeated after each round of mends, by someone who wrote none of them.

## At 8b3fe9f

One run of the 23 plans, with seed 1, took 14.5 minutes and made 138,121 sandboxes. **18 plans broke a promise, and 31 of the 43 rules failed.**
*storm*, *pauses*, *kills*, *drains* and *calm* held. A figure is of distinct sandboxes, keys or calls.

| plan | the worst that was seen |
|---|---|
| piles | After cuts of 4.5 s, 16 sandboxes that ran to their end read 410, and are in no feed. |
| store | While the S3 bucket was empty, 223 intact results read `result_lost`, and 183 that were confirmed were gone for good. |
| accept-loss, rebuild | 231 and 229 stored results left the feed, and 347 and 365 keys ran twice. Statuses went backwards. |
| two-lives | One repair began two lives. A cell that had started once without its disks did not get its results or keys back with them. |
| bad-disks | 17 IDs were given to two keys, 104 stored results vanished, and 245 keys ran twice. |
| mistakes | Two machines as one replica, another retention and a foreign disk lost 833 stored results. 19 sandboxes ran on after they read `lost`. |
| expiry | 22 keys ran again 40 s after they had ended, and 5 creates succeeded with IDs that had expired. |
| long-cuts | 6 IDs still read `accepted` after 20 s. A scheduler that was cut off gave 400 to a create that fitted. |
| ledger-restarts | `List` said `running` 22 s after a worker fell silent, and left out sandboxes that had run for over 5 s. A restart in turn lost 313 sandboxes. |
| old-disks | With one replica down or full, a restart of another lost 430 sandboxes. |
| slow-disks, slow-links | Slow disks, blocked logs and large publishes fenced healthy workers. 793 keys were refused on a fleet with room. |
| backlog, store-damage | 170 results missed the 60 s. One failing object kept 436 intact results from a reader. |
| stuck-cell, short-cuts | The sound cell missed the 95% in 45 of 47 seconds. A cut from the witnesses made 14 of a second's 73 creates late. |
| overload | 80 refusals took up to 3 s. The cores were full, so this could be noise. |

While the harness was being written, its author loosened eight rules. A second person checked each, found five too wide, and tightened those and eight other allowances.
Each tightening has a planted violation in the self-test.

## The SDK, input, files and images

A second person who wrote none of the mends added a client that uses the Python SDK, nine rules, 29 planted violations and four plans. The 23 earlier plans and their rules' limits did not change.
With the binary and the SDK of 8b3fe9f and seed 1, all four plans and all nine rules broke.

| rule | plan | what was seen |
|---|---|---|
| `stdin-once` | agents | 45 of 181 commands missed input that had been confirmed. |
| `file-stays` | agents | 34 files went back to an earlier write. |
| `sdk-outcomes` | agents | 200 good jobs got a bad job's `BadRequest`. |
| `sdk-leaves-nothing` | agents | 22 starts that were cancelled ran on after their client had closed. |
| `sdk-answers` | agents, agents-rebuild | 2 commands read `timeout` because their worker was paused. After a rebuild, 42 calls failed in ways that do not say `lost`, such as `NotFound`. |
| `sdk-runs-once` | agents-rebuild | 5 jobs ran in two sandboxes at once. |
| `image-true` | images | `tar -x` failed 25 times. |
| `tag-follows` | images | After a registry's outage, 72 creates and pulls got the image from before a push. Once the slow registry's delay had been raised from 0.7 to 1.5 s, so did 3 pulls from it. |
| `image-stays` | images | 43 creates and pulls of an image that had been pulled failed, with 400, while its registry answered 404. |

Still not checked from outside: the Go client, the command line, a trainer's resume, the adapters (E2B, Inspect, Harbor, `/run_code`), ports and the network.

Since 0.4.0 a replica keeps a watermark in its machine's memory, which a killed process finds again. The plans *bad-disks-rebooted* and *old-disks-rebooted* take that away at each kill, as a reboot would.

## During the mends

The second person made 20 runs of 19 plans, five at a time on 10 cores, at `f8ca337`, `1216223` and `0b531ad`.
*mistakes*, *store*, *ledger-restarts*, *images*, *piles*, *long-cuts*, *store-damage* and *drains* held. Five plans missed only deadlines for starts.
*expiry* broke `retention` 4 times, before its mend. *backlog*, *slow-links* and `sdk-leaves-nothing` broke as they do below.
One break was new: a write to stdin got 409 when its worker fenced. It has been [mended](bugs/write-cut-by-a-loss-reads-conflict.md).

## After the mends

A third person, who wrote no mend and changed no rule, ran all 29 plans with seed 1 on 32 cores.

**The first round**, at `dd8fb26`, ran 15 plans at a time. That was too many: processes queued for the kernel's cgroup lock, the load average passed 500, and starts took up to 20 s.
The cores were not full, so the judge did not call that noise. A build and the runtime's tests also ran beside its first two minutes.
**The second round**, at `aeb3be9`, ran four or five at a time. It repeated once each of the 23 plans that had missed a deadline or could not be set up.

**In their last runs, 21 plans held and 8 broke a rule.** None of those runs lost a stored result or ran a key twice. One run of the first round did run a key twice.
A figure is of distinct sandboxes, keys, calls or seconds. "Late" is the number that broke `not-queued`, mostly with seconds that broke `creates-go-on`, `creates-without-store` or `cells-independent`.

| plan | first round | second round |
|---|---|---|
| calm, kills, old-disks, piles, store, two-lives | held | not repeated |
| accept-loss, bad-disks, drains, expiry | 37, 177, 8 and 242 late | held |
| images, overload, pauses, rebuild | 37, 15, 42 and 259 late | held |
| short-cuts, slow-disks, storm | 10, 163 and 111 late | held |
| long-cuts | not set up: the large worker did not join | held |
| ledger-restarts | 376 late, `accepted-starts-or-ends` 1 | held |
| mistakes | 439 late, `lost-by-15s` 1 | held |
| bad-disks-rebooted | 272 late, **`key-runs-once` 1, `key-one-id` 3, `retry-finds` 6, `feed-complete` 6** | held |
| old-disks-rebooted | 356 late, `no-needless-loss` 413, `status-answers` 197 | **`no-needless-loss` 399, `status-answers` 145** |
| stuck-cell | `cells-independent` 28 | **`cells-independent` 26** |
| backlog | not set up | **`result-in-60s` 202** |
| slow-links | not set up | **`status-answers` 9, `list-complete` 2** |
| store-damage | 385 late, `accepted-starts-or-ends` 1, `no-crash` 1 | `result-in-60s` 1 |
| agents | 78 late, `sdk-leaves-nothing` 24, `sdk-answers` 1 | **`sdk-leaves-nothing` 28** |
| agents-storm | 21 late, `sdk-leaves-nothing` 11, `no-crash` 1 | **`sdk-leaves-nothing` 18** |
| agents-rebuild | 17 late, `sdk-leaves-nothing` 8 | **`sdk-leaves-nothing` 10** |

### The breaks

The causes come from the records and from reading the code. None was confirmed by a mend.

| break | likely cause | known before? |
|---|---|---|
| *bad-disks-rebooted*: 6 keys were forgotten, and one ran twice. Their first IDs read `lost`, and reached no feed. | All three witnesses restarted, two on old disks, which forgets keys that were never published. A sandbox is first published when it runs, and the stalled kernel kept some from that for 7 s. Only the witnesses knew those IDs. The quiet run's pass does not show that this is gone. | The keys were, by reading. **The feed is new.** |
| *old-disks-rebooted*: a cell lost its sandboxes. | With one replica down, another rebooted and lost its watermark, so the cell had no ledger for 10 s. | `one_ledger_down_and_one_reboots` |
| *stuck-cell*: in 26 of 30 seconds the sound cell missed the 95%. At worst 26% of its creates started in time. | Its creates got 429, since the stuck cell's candidates filled the slots, each for up to 15 s. A scheduler should keep only 32 such creates out, but over 900 waited their 6 s within 11 s. `lane.lookUp` counts any answer to a look-up as a decision, which lets the lane's creates in again. | **New**, as a variant that [the mend](bugs/stuck-cell-stalls-others.md) misses. |
| *backlog*: results were stored only when the fault ended, 68 s after it began. | 169 were behind a slow store, and 33 behind a narrow link. A write has at most 15 s and a shipment 24 s, and then starts again from nothing. | `slow_store_stores_nothing`, `large_result_on_narrow_link_blocks_spool` |
| *slow-links*: statuses were up to 8.8 s behind, and said `stale`. A list lacked 2 sandboxes that had started 8 s before. | A large publish takes several round trips of 1.9 s. The harness does not record whether a list says `stale`. | `big_publish_is_late_on_slow_link` |
| The three *agents* plans: a cancelled start ran on. | Each had a key, and the SDK leaves those alive on purpose. | `sdk_cancelled_keyed_start_runs_on` |
| *agents*: a write got 409 when its worker fenced. | The break that was found during the mends. Its mend came between the rounds. It did not recur, but no write of that plan's second run met a loss. | Mended. |
| `accepted-starts-or-ends`, `no-crash`: two sandboxes waited over 20 s to start, and two restarted workers exited. | The stalled kernel. A worker waits only 10 s for its predecessor's helpers to die, and then says that its directory is in use. | **New.** |
| *store-damage*: one result seemed to be stored 2 s late. | Its segment was damaged before any client had seen it stored, and was put back at 36 s. The first read after that, at 73 s, got it. Until then its status said `result_lost`, as is documented. | Not the system's: the judge cannot tell when it was stored. |
| *mistakes*: one sandbox read `accepted` 19 s after its worker was cut off. | Its ID has the incarnation of that worker's twin, which was not cut off, and it ran to its end. The judge went by the worker's name. | Not the system's. |

The allowances of the nine new rules are judged in [replaced-tests.md](replaced-tests.md). Only seed 1 was run.
