# Kept inits as the default

**The problem.** With no image the default started 3,050 sandboxes a second, fewer than 0.4.0, and *slow-not-busy* failed when a burst met that limit.
[Kept inits](kept-inits.md) did 5,500, but were off, since [a hunt](attack-6-reuse.md) found three traces of the last sandbox.
Every start also took the kernel's `cgroup_mutex`, which [the tenth check](independent-check-10.md) saw held for seconds.

**The decision.** Those three traces are closed, and inits stay by default. `--new-inits` is the other design.

## The traces

| trace | options | chosen |
|---|---|---|
| Whether and when `/work` was replaced | Its time of birth cannot be set. New directories in the old tmpfs would show its count of inodes, which cannot be reset. A pool of untouched ones still shows an old time. Ramfs has neither, and no limit on its size. Refusing every `statx` for a time of birth would let an untouched one stay, but only a program that never lists or writes its directory would gain, such as the benchmark's. | **Each sandbox gets a new tmpfs**, mounted at its start. The inotify watches, the checks of `/work` and the rule for Landlock are gone. |
| The init's age | `hidepid` leaves the times of `/proc` itself, and hides programs such as `ssh-agent`. | The three inodes of `/proc` that outlast a remount get new times. The filter refuses the calls that give the serial numbers of mounts, namespaces and the init's threads. An init is made ready before its first sandbox, which therefore sees what later ones do. |
| The init's peak of memory | `clear_refs` resets it to the present size, which also depends on the past. A fork would copy the heap. | The init raises its peak by 768 KiB once, and exits if a sandbox moves it. Before a fork it gives its free heap back. |

After outputs of 0 to 152 KB, the next program's `ru_maxrss` was 1,340 KiB in 60 tries of 60, and 572 in 60 of 60 if it was forked.

**Not closed:** the totals of cgroups and the error counters of a network namespace, which are reused with new inits too. Most cannot be reset. Reading the network's would add three files, each summed over every CPU, to every exit.
Whether an init is new can also still be guessed, since its mounts' IDs, and the inode number that a listing of `/proc` shows for pid 1, lie apart from new ones. The author compared most of `/proc/self`, and the times in seven directories, after three kinds of sandbox, and saw no other difference.

## The lock on cgroups

Under cgroup v1 the init's forking thread now sits in the memory cgroup too, so a start joins none. A thread that is not its process's first brings no memory with it, and the kernel's search for a victim passes over it.
The worker learns its IDs before the first sandbox, and leaves it out of every list. Going by which processes have their first thread there would have let a program hide, by ending that thread.
Under v2 a start still takes the lock, in `clone3`. So does any start with a new init, and every command.

## A command's wait for that lock

| option | |
|---|---|
| The visitor moves the command | Moving another process takes a lock on every fork of the host. |
| A thread of the visitor joins once, and forks each command | Its sandbox can keep that thread from the CPU, and then there is no pid to report or kill. |
| The last join is a `splice`, whose pipe tells the visitor from inside the kernel | The seal sends `splice` to the broker. |
| **The command says when it has joined, and only then counts as started** | Chosen. The visitor's clock and the worker's `elapsed_s` both begin there. |

A command that is late to say so may be blocked, or may have joined and be starved by its own sandbox. Only `/proc` tells those apart, so a look remains, but only while a join is over 250 ms late. A lean sandbox's visitor mounts one for that.

## What each change gains

The runtime alone, one job at a time at 90 a second, so caches are cold. Each pair ran side by side on a busy machine, three times. Figures are ms of CPU, by a cgroup around it all.

| | before | after |
|---|---|---|
| a start: `--new-inits`, and the default | 5.3, 4.8, 5.1 | 2.7, 2.6, 2.8 |
| the same with an input file | 5.2, 5.6, 5.5 | 3.3, 3.4, 3.3 |
| a start with a small file: forked, and borrowing its init's memory, which is then charged for the file | 4.4, 3.9, 3.7 | 3.8, 3.4, 3.2 |
| a command: forked, and borrowing its visitor's memory | 3.8, 3.2, 3.3 | 3.3, 2.7, 2.8 |

A command in an image is still forked, since it parses the image's `/etc/passwd` before its exec. In one profile on that machine a command spent 1.2 ms spinning on `cgroup_mutex`.
An init that may stay costs more to make than one that exits, so it is made only once a sandbox of its run has ended. Going by how that one ended would predict better, but the next sandbox could see it.

## Where a create's CPU goes

One profile of the whole job: 2,200 single creates a second on 12 cores of a busy machine, with 12 workers. It adds up to about 4.2 ms.

| | µs | of which |
|---|---|---|
| Go processes | 2,000 | ending a sandbox 400, starting it 155, looking for stalls 130, Go's scheduler 230, its allocator 160 |
| helpers | 1,550 | **the new tmpfs, about 400**; three remounts 90; `vfork` and `execve` 270 |
| the program | 480 | its exit 200 |
| kernel threads | 200 | |

Nothing else is over 3% of the whole. Cheaper looks for stalls and debts would save about 25 µs each, and were left alone. At 10,000 a second, 32 cores allow 3.2 ms with none idle.
Each start waits twice for every CPU: in the unmount, and, which was a surprise, in the remount of its overlay (`ovl_free_fs`).

Offered 3,000 a second, those 12 cores started 2,743 by default, under `perf`, and 1,964 with `--new-inits`, in one run of each. Both missed the limits on latency.
The default kept 10.7 cores busy, at 3.9 ms each, of which 30 µs was spinning on sleeping locks. So there it is bound by CPU. Whether the mount lock binds first on 32 cores is not known.

## On a machine of 32 cores

`host-plain.json` at 5,500 a second for 10 s, in turns. The hypervisor decided these runs, so they do not say what the new tmpfs costs in rate. None lost a sandbox.
That build also held no superblocks ahead for the new tmpfs, which was mended before it landed.

| | started a second | ms of CPU | its CPUs waited for the host's, s | met every limit |
|---|---|---|---|---|
| `e80a91a` with `--keep-inits` | 1,263, 1,277, 5,469 | 13.5, 13.2, 3.0 | 334, 175, 7 | the third |
| a new tmpfs for each | 3,042, 4,199, 1,312 | 6.0, 4.3, 12.3 | 158, 68, 230 | none |
