# The rollouts' new gates, and a trainer for many machines

**Problem.** The oracle rewarded tiny reads: a worker that fetched one file at a time passed `images.fetched-over-read`, and took 38 s to import numpy from a store as slow as S3.
Its store was a directory, which hid that. A grader could be run again twice at no cost to any gate. And the harness of [the last run on a fleet](rollouts-on-a-fleet.md) never reached main.

## The changes to the oracle

| change | choice, and why |
|---|---|
| The store answers in 20-30 ms | A proxy in front of SeaweedFS, on one machine too. A mock would be cheaper, but would not serve a fleet. The proxy also counts reads, from outside the build under test |
| `images.launch-reads-over-parts` replaces `images.fetched-over-read` | It counts every GET, HEAD and list until the launch's last answer, and not only those of layers, so it knows no object's name. A layer's parts are counted by its size in its registry, so a build cannot gain by storing it larger |
| `verdicts.wasted` | A rollout counts once if any of its sandboxes was lost or evicted, or any command or grader was unscorable. Only `frozen` is excused by the pause. A loss or a spoiled outcome on a machine that had died is excused, and an eviction never is |
| The fault `notice`, and `faults.not-kept-after-notice` | At 80 s, which is clear of the other faults. The machine counts as dead from its notice, so its losses are this gate's matter alone. A right verdict shows that no file was lost, since it covers every command's log and bytes |
| `pause.memory-freed` | Without swap it used to read 1, as if all had been freed. It now reads "not measured", and does not count |

**A non-author** compared the workload and the oracle with the list of changes that were allowed. Each is there, and no other size, rate, seed or bound has moved. It mended three faults, all found by reading:

- A machine with notice counted as dead, so a rollout that lost its set-up or its snapshot there failed no gate. It now fails `faults.not-kept-after-notice`.
- The second trainer reads the exit of a command that spanned the pause again. That was dated after the resume, and so counted as waste.
- On a fleet, the machine that had been taken away could not report its swap. That was an error, and waived `pause.memory-freed` where there was swap.

The log of faults is taken on trust for how many workers each hit, and for how long. The notice has never been run.

The same model read the bench's changes. The slowest times are only reported, and no rule's bound has changed. Waiting 65 s for a fenced worker's results follows promise 7, but left 10 s before the bench gave up, so its patience now grows by as much.

## One trainer for both test beds

| option | verdict |
|---|---|
| The bench's `machine` command | Its nodes have no credentials, which tenants need |
| Commands for the trainer to run for each fault | It would need a way in to every machine |
| **The addresses of a running cluster, instruments that only answer reads, and a log of faults** | Chosen. One machine runs the same instruments in the trainer's process, so CI covers them |

A fault in the log that the workload lacks is an error, since it would excuse losses. The record now has each grader's worker, CPU time and stall, which the last run's ten false timeouts lacked.

## On three workers

**The questions.** Does this harness work on real machines? Do the false timeouts, and the disks that stayed full, come again on three workers of 24 GB with the store away for 70 s?
One machine cannot say, since its workers share a disk and a page cache.

**The harness works, and the run [failed 15 of 27 gates](runs/rollouts-three-workers.txt).** It had c461ec97, seed 71, 288 live and 600 s, with one machine of 8 cores for all other roles, and no fault but the store's absence.
The workers' machines had 4 to 6% stolen, and the other had half stolen at times.

| | |
|---|---|
| **Our mistake** | The store's disk of 24 GB was full at about 330 s, from 9 GB of images and the snapshots. So no verdict came after 261 s, and the feed could not be read again. The next run needs 100 GB |
| The cold launch | 87 s at the p99, and 200,028 reads of the store: 97 for each part, against a gate of 2. The workers waited for I/O for 70% of it |
| False timeouts | None among 250 verdicts, though one worker had a quarter stolen at times. That is too few to show that they are gone: the fleet's run had ten |
| Waste | 9.5%. Of 42 spoiled outcomes, 33 were `starved`, most of them while the workers' cores were full after the store came back. Five sandboxes were evicted |
| Disks | Free disk fell to 4 GB in the pause. With no sandbox left, each worker had 12 GB free, and held 76 to 115 snapshots that the full store could not take. So an idle disk that stays full did not come again |
| A full store | Workers with only pending snapshots sent 31,000 to 144,000 TCP segments a second, and the store had 1.9 million reads. That is the storm of pending snapshots, which this build did not yet have a mend for |

The non-author's own mends of the gate on notice, of spoiled commands and of the swap reading were read in turn by the first author. Each is as strict or stricter.
