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
