# How a host that is short of CPU divides it

One cell of real machines, each with 400 workers and up to 28,000 sandboxes on 8 cores, showed three faults at 77872e88.
A sandbox began to run 7 s after it had been reported lost. A cancellation fenced all 399 workers of one machine. And a machine with 43% of its CPU stolen got its full third of the creates, and started some 6.6 s late.

Unless a figure says otherwise, it is from one run on a machine that others were loading. *The crowd* is a quarter of one real machine: 96 workers on 2 cores, with about 6,000 lean sandboxes.
A real-time process takes 70% of both cores for the last 25 s of the load, and through the cancellation.

## The start after the fence

The holder kills what the sandboxes' cgroups list at the deadline. A start that has yet to join its cgroup is not listed, and was left to the death of the enclosure's pid 1, 1.3 s later.
But a pid 1 kills its namespace as the *last* step of its exit. That pid 1 was the spawner: an ordinary process, which might be in a fork, and which first frees its memory and its templates of mounts, under the host's locks.
The machine had under 1 GB free and no idle time. Nothing on the way to `exec` looked at the lease. We inferred this from the code and the record, and then reproduced it by freezing pid 1.

| option | verdict |
|---|---|
| The holder lists the cgroups again and again | It still ends, and it may not be running. |
| The init watches the holder's pipe | The init is starved too, and waits while its child borrows its memory. |
| **The program looks at the deadline between joining its cgroup and `exec`** | Chosen. The deadline is in the page that helpers already share, so it costs no system call. The holder zeroes it before it lists anything, so one of the two always sees the other. |
| **A pid 1 that holds nothing, at real-time priority** | Chosen too, for programs that were running when the holder could not. A host of 8 cores had two spawners for each worker and now has one, so it has no more processes than before. |

## Shares

Under cgroup v1 the kernel weighed each worker's session, and each holder's with all its inits, as 1,024. So we weighed 800 times as much as any daemon of the host.
In the cancellation that machine retransmitted 67,000 packets in a few seconds. Its network passes through a process, which had one share in 800, as `ksoftirqd` and `kswapd` do anywhere. **Boosting a late worker took from the very process that carried its renewal.**
In a pod or under v2 there are no sessions, and 5,000 inits simply outweighed 96 workers.

Now all workers, all spawners and inits, and all sandboxes are three cgroups, weighted 2 : 1 : 1, and together as four threads on each CPU. A late renewal is no longer reniced.
Hosts with few workers keep the weights that they had.

| tried | outcome |
|---|---|
| Lower each session's weight, and make no cgroup | Not built. A worker that woke alone would have a twentieth of a CPU beside a spinning sandbox. A cgroup gives its whole weight to whoever is awake. |
| Move every worker, and move a witness out again to keep its session's boost | One end-to-end test failed, with two witnesses 0.9 s late and a third silent. Moving a whole process stops every fork of the host, and Go needs a fork for a new thread. We did not prove that this was the cause, and dropped the design. |
| **Each thread moves itself, once, and only beyond one worker for each CPU. A witness among those is reniced** | Chosen. |

The holder and pid 1 go back to the inherited cgroup, since a new one allows no real-time priority.

## Kills take turns

With shares alone, the crowd lost nothing, but its cancellation had 93 late renewals, the worst with 2.0 s of lease left. All 96 workers were busy killing, so each step of a renewal waited for a round of them all.
Now two workers for each core kill at a time. That run had 42 late renewals in all, the worst with 3.6 s left, and drained in 15 s against 16. Workers had also become cheaper between the two runs, so not all of that is the turns'.
On real machines the next cancellation had one late renewal, where the one before had 5,900 runnable tasks and renewals 4.5 s late.

Exits that programs choose take no turns, and **for those the shares are not shown to gain anything**. `test/starved/run exits_together` lost nothing, but took 24 s and had 129 late renewals, with 70% of the CPU taken.
77872e88 lost nothing either, took 14 s and had none, with 63% taken. Our guess is that paced inits leave each worker smaller batches, so that all stay busy. Turns for exits, or the renicing again, are the next things to try.

## Bursts

An idle host took 32 starts for each CPU that it could see. It now goes by its quota, less the share that was stolen in the last seconds. One worker measures that for its host, as it renews its lease.
With a thirty-second of 4 cores, 414 of 472 accepted sandboxes had started late or never. Now none does, of 23 to 37 in six runs.
With that quota hidden, and reported as stolen time, 368 of 395 had. Now none of 6 or 7 does, in three runs.

## A queue of offers

The crowd still accepted 99% of its load with 30% of its CPU, and started two sandboxes over 3 s late. It finished enough starts to count as brisk, and its median was 0.7 s. But a worker that is unlucky waits for a whole round at each step, so the worst was 5 s.
A thief that is a process shows as no stolen time either. What does show is how long offers wait on the host before a worker reads them. If a quarter wait 100 ms, and starts are late, the host now allows only what a slow one does.

| the crowd | refused, of 10,007 | over 3 s late | p99 to running | late renewals |
|---|---|---|---|---|
| before | 124 | 2 | 2.6 s | 42 |
| by the offers' wait alone | 1,432 | 0 | 0.84 s | 5 |

By the wait alone, a simulated flood of every host started 8% fewer, and its refusals took 802 ms in place of 59. The schedulers' windows hold a flood better. With the condition on late starts, that flood is just as it was.
The crowd's one run with that condition was spoiled by stalls of the whole machine.

**At a real machine's size it is not enough.** With 400 workers on 8 cores of a quiet machine, and 70% taken for 40 s, three runs lost nothing and had no late renewal. But 125, 3 and 0 of about 47,000 started over 3 s late, with a p99 of 1.6 to 1.7 s.
The hypervisor took some CPU too in the first. Our guess is that such a host still counts as brisk, and so keeps its allowance for a burst on top of what it finishes, which is a queue of a second.

Dropping that allowance while most starts are late helped. Three runs had 0, 0 and 11 starts over 3 s, and a p99 of 1.0 to 1.1 s, with 4,329 to 12,307 refused.
So the guess was only part of the cause. The rest was [the spread between starts](starts-take-turns.md).

## Odds by the wait

Schedulers avoided a host only once it had refused, or had been hedged. Now each answer says how long the offer waited on its host, and that host's odds are 1 / (1 + (wait / 10 ms)²).
The time of the whole call would have counted links and witnesses against a host.

In the simulation one host of ten stops for three quarters of the time. These are its share of first offers, and the fleet's p99 to start.

| slices of | 100 ms | 40 ms |
|---|---|---|
| before | 3.4%, 80 ms | 6.9%, 80 ms |
| answers only, halving at 20 ms | 3.4%, 80 ms | |
| and a hedged offer counts as twice its age | 2.7%, 78 ms | |
| **halving at 10 ms, and a mean of two answers** | 1.6%, 37 ms | 3.0%, 41 ms |

The first try gained nothing, since the slowest offers are hedged and cancelled, and never answer. Each scheduler learns alone, from about two offers a second, which is why the share does not fall further.

**The cost.** A slow host ends up with the fleet's last room. When the fleet is over nine tenths full, creates must go there, and may be refused.
