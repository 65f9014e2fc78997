# An init that stays, in images

**The problem.** `host-images.json` asks for 3,000 starts a second at 6 ms of CPU. It [passed at 700](launch-figures.md), or at 1,100 with `--spare-slots`, and stopped near 1,300 with half of the cores idle.

**The outcome.** A container's init now stays for its run, whatever the next image is, and slots are made ahead with no flag. Starts cost less, but **the ceiling has not moved, and the target is missed.**
The kernel's lock on mounts sets it. [benchmarks.md](earlier-figures.md#single-creates-on-one-machine) has the figures. The scripts, timers and losing designs are on `tried/imagestart-switches`.

## The profile

This is the whole job before the change, in overload at 535 a second, with 12 workers on 12 cores of a busy machine. It is from `perf` on `sched_switch`.

| a start sleeps | ms | times |
|---|---|---|
| on the mount lock, to write | 15 | 1.6 |
| on the mount lock, to read: `clone_private_mount` and `setns` | 6.8 | 1.1 |
| for an expedited grace period: the unmount, the overlay's end, and the remount of a named root | 8.4 | 3.3 |

Loop devices and FUSE were not among the fifteen longest waits. With an init that stays, this is the CPU that an image still adds, at 190 a second on that machine:

| | µs |
|---|---|
| forking the program, where one with no image borrows its init's memory (`perf` itself adds about 140) | 530 |
| making the overlay, of which 370 is its work directory on ext4 | 450 |
| emptying the scratch disk | 430 |
| ending two superblocks | 200 |
| a new mount of the image, to map its owners | 110 |
| dropping capabilities one by one | 110 |

## What was tried

These are single runs of the whole job in overload, for 5 to 7 s, on virtual machines of 32 cores with Linux 6.18. Refused creates were retried for 1 or 2 s. None lost a sandbox.
Each letter is a machine. *Withheld* is the time that its CPUs waited for the hypervisor in that run. Compare only rows of one machine.

| | design | offered | started | withheld, s | ms from the gate to running |
|---|---|---|---|---|---|
| A | Inits stay, and skip the gate. Slots are made ahead. | 2,000 | 962 | 1 | 17 |
| A | the same, with every start at a gate of 8 | 2,000 | 1,011 | 1 | 6 |
| B | no gate; mounts are made first and attached together; files of `/sys` stay open | 2,000 | 955, 892 | 141, 150 | 200 |
| C | **the same, with every start at a gate of 20** | 2,500 | **1,219** | 35 | 17 |
| C | and turns: a lock in shared memory around each run of attachments, which goes to whoever is running | 2,500 | 1,263 | 10 | 16 |
| C | in place of turns, real-time priority while mounting | 2,500 | 1,189 | 23 | 16 |
| C | both | 2,500 | 1,087 | 17 | 13 |
| C | both, and no gate | 2,500 | 1,541 | 8 | 50 to 280 |
| D | turns, and no gate | 1,800 | 557 | 241 | 280 |
| D | neither, and no gate | 1,200 | 1,041 | 131 | 80 to 230 |

The bold row was kept, with passes of 50 ms as before, in place of its 200. Without the gate, hundreds of starts queue on a lock that every other start needs, and the p99 to running was 4.4 s against 1.6.
Attaching the mounts together showed no gain of its own. The runtime alone, on A and before that change, did 3,421, 3,860 and 3,428 a second with 16, 32 and 64 at once, at 4.0 to 4.3 ms.

**Keeping a disk's files in `/sys` open** did gain. Each start walked five paths there, and the making of a disk needs the same lock for itself. In overload, emptying a disk fell from 17-24 ms to 0.7, and making one from 107-827 ms to 34-88.

## What stops it

Timers in the init, in the last row, from its third second on:

| step | ms at 100 a second | in overload |
|---|---|---|
| making `/dev`: a superblock, and no mount lock | 0.5 | 1.5 |
| making the overlay: the mount lock twice, to read | 0.6 | 57 |
| seven attachments | 0.1 | 99 |
| five moves back | under 0.1 | 62 |

So it is the mount lock, which a start with a named root now takes 15 times. An init that stays holds it for less time, but takes it more often.
Unhindered, those steps hold it for about 0.15 ms, which would allow over 6,000 starts a second. In the queue they take 0.8.
With turns, one init at a time attached, and still took 3 to 5 ms. **The likely cause, which was not proved:** the kernel gives the lock to sleeping readers before they wake, so a writer waits for the slowest of them, and a virtual CPU can be slow to wake.

What is left to try:

- Phases in shared memory, so that no init attaches while any makes an overlay. No reader would then sleep in the kernel.
- The same on real CPUs, or with haltpoll, which these machines have off.
- A read-only image with a writable `/tmp`, which needs no overlay. That is a new field of a create.

## Making slots ahead

A new slot takes about 6 ms for its disk and 6 for its init, and 3,000 a second needs 1,700 within half a second. `--spare-slots` made a fixed number of disks on each worker, but an image's creates go to a few.
So each start in an image now has four more slots made, within the worker's share of 80 for each core. Four are made at once on a host. A worker with no such starts makes none, and has no timer.
In the workload's first phase that made about 2,000, on 3 to 5 cores. **A launch with no such phase still begins cold**, and an idle sandbox, or one with a network, gets only its disk ahead.

## Wrong guesses

- That the lock was held for long, by copying and ending a namespace's mounts. Without those the ceiling is the same.
- That writers handing the lock to each other were the cause, or that they waited for a CPU. Neither turns nor priority helped at the gate.
- That the lock on superblocks' lists was next. One profile was full of it, just after another cluster had removed its cgroups. The timer on `/dev` ruled it out.
- That a named root's remount could move to the end of the last sandbox. Unread events of fanotify may then still hold its names. This was not run.
- The makers of user namespaces left a `SIGCHLD`, which the init took for an orphan's. It then started a reaper, and did not stay.
