# What right answers cost a start

**The problem.** On a quiet machine of 32 cores, 0.4.0 takes 3,000 single creates a second with no image, at 4.7 ms of CPU each. With private roots, `/sys`, usage, stalls and
brokers it started 2,034 to 2,474, at 6.6 to 7.6 ms, and refused the rest. The load is 32 workers of 250 slots, lives of 0.1 to 0.9 s and a named root, for 10 s.

## The cause

Starts queued for the host's mount lock. On a busy machine, at 1,500 a second, each slept about 140 ms there, and under 4 ms for anything else, apart from the making and removal of cgroups.
A start in a kept view takes that lock about as often as 0.4.0 did. But a berth's first start builds its view, which takes it about twenty times more.
The pool went round its berths in turn, so the first 8,000 starts were all first starts, though only 1,500 sandboxes were live.

## What each change gains

Three runs of each, at 3,000 a second. The rows of one comparison were run in turns.

| comparison | | started a second | ms of CPU | kept every rule |
|---|---|---|---|---|
| 1, on a machine whose hypervisor often kept its CPUs waiting | neither | 1,483, 1,035, 1,212 | 9.8, 11.6, 10.1 | 0 |
| | only keeping to used berths | 2,490, 1,664, 1,762 | 7.1, 8.4, 8.2 | 0 |
| 2 | only making views ahead, and dropping the idlest | 2,474, 2,546, 2,608 | 7.7, 7.3, 7.2 | 0 |
| | all three | 2,959, 2,882, 2,961 | 6.5, 6.7, 6.4 | **2** |
| 3 | 0.4.0 | 2,963, 2,964, 2,964 | 4.6, 4.7, 4.7 | 3 |
| | used berths, and views made ahead | 2,959, 2,954, 2,962 | 6.1, 6.2, 6.2 | **3** |

- **The pool keeps to berths that have been used**, once they have rested for 250 ms. A load then builds about as many views as it has sandboxes. Alone that is not enough, since a launch still builds one in each start.
- **Views are made ahead**, one for each spare berth, shared equally among the roots. Alone that is not enough either, since the pool soon passes them. Those 32 workers take a few seconds longer to join.
  Their overlays also replace half of the placeholder superblocks. A view of every root for every spare was not built: it multiplies the host's superblocks, which cost every memory cgroup.
- **The view that has been idle longest is dropped**, where any one was. In a profile, views of the unused default root pushed out those in use. Its own gain was not measured.

**One run in six still failed**, so 3,000 is near this machine's ceiling, where 0.4.0's was 4,300. The likely cause is that a short delay raises the live sandboxes past the 140 views that each worker has of the root. That was not shown.

## Where the other 1.5 ms goes

From one profile of each version, at about 700 a second on a busy machine, so these are rough. None was changed.

| | µs more for each start |
|---|---|
| 16 mounts to copy and free, where there were 4 | 160 |
| the remount, the checks of a kept view, and paths through overlays | 190 |
| reading usage, and opening two more cgroups | 140 |
| a look for stalls, in each sandbox that lives for half a second | 100 |
| compiling a larger seal, and its listener | 130 |
| reading the root's events | 70 |
| the BPF program at each system call's return | about 10 |

No one of them is worth a risk. Unmounting what a view covers, or opening cgroups from a worker's own directory, would each save about 60 µs by that profile.
The large saving is an init that stays, with its mount namespace.

## Wrong guesses

- That the BPF program or the two more cgroups were the cause. They are small.
- That admission refused while there was room. The host was really behind, and admission was left as it is. Whether it makes a short delay worse was not tested.
- That per-process `perf` would show it. It stops at a process's exit, where mounts are freed, and shows no sleep on a lock.

## What the fault suite then showed

Both were found on a quiet machine, after all the above had landed.

**Views made ahead held up neighbours.** 9 of 43 steady scenarios refused creates while other clusters stopped. Removing a memory cgroup walks every superblock of the host under the cgroup lock
(`memcg_reparent_list_lrus`), and each idle view has three. With views made ahead only under `--spare-slots`, and dropped after 5 idle seconds, 1 of 43 failed.
A stopping worker also has four hierarchies to clear where it had two, so more of them were killed before they had finished.

***slow-not-busy* could not start its 1,700 a second** with 5,000 live. Each row is one run, and has the changes above it.

| | refused, of about 57,000 |
|---|---|
| 0.4.0 | 0 |
| the mends | 3,563 and 2,711 |
| views ahead only for named roots, and a burst that is being worked off does not make a host slow | 2,581, and about 7,500 with debugging output |
| a view's three staging mounts are detached, and a named root of only static programs gets no `/sys` | 0 |

The host started only 1,400 to 1,700 a second, and its helpers queued in `put_mnt_ns` and `do_lock_mount`. That cost goes by the number of mounts, which the last row cuts from 21 to 10 for the bench's root.
**The bench's root is such a one, so its figures do not show what the default root costs**, which keeps those eight mounts. An init that keeps its mount namespace would remove the copy for all roots.
I first guessed at admission, and then at views being built during the load. Neither was the cause.

That last row refused nothing in two runs with the machine to itself, which were ended before their checks, and failed once beside five idle clusters, with 14% refused. The cause was not traced, so its margin is thin.

## Starts in images

With the 63 empty layers gone, 1,000 offered a second gave 1,004, 644 and 1,004 at `aaecd63f` (11 to 25 ms of CPU), against 282 to 390 for 0.4.0. At `0f29e5b` it gave 485, 568 and 462 (26 to 31 ms), against 199 to 378.
The second machine's hypervisor kept its CPUs waiting for longer, but a mend between the two may also have cost that. It has not been bisected.

## A burst is not slowness

Alone in the suite, *slow-not-busy* then failed again, with 63 refused in the burst that follows its last fault. 0.4.0 had no rule for slow hosts, and the new one took that burst's late starts for slowness.
So a host that finishes 16 starts for each core in 300 ms is never slow. The starved host of [starved-host.md](starved-host.md) finished about 13, by arithmetic.
