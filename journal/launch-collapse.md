# Why a launch with no image falls behind

These runs used changes on top of 687ab01f that were never released. Options and mends that are named here may not exist.

**The problem.** `host-plain.json` passed at 5,500 a second in two runs of three, and a run that stumbled did not recover. The target is 10,000 at 2.5 ms of CPU.

**The outcome. The target is missed, and no higher rate was shown to pass.** One cause of collapse was found: inits that poll under `tasklist_lock`. Behind it is the mount lock, and behind that the CPU.

## Every run

Each letter is a fresh virtual machine of 32 cores with Linux 6.18. These are single runs of 8 or 12 s, all in overload, with the bench's `--spare-slots`. All missed the workload's limits, and none lost a sandbox.
The branch `tried/launch-3` has the probes and every design below. Only rows of one machine can be compared.

| machine | design | offered | started | ms of CPU | stolen, s | other rules broken |
|---|---|---|---|---|---|---|
| A | `687ab01` | 7,500 | 2,930 | 6.6 | 57 | `P12.no-stall`, `P5.room` |
| B | inits do not poll under the lock, as in every row below | 7,500; 9,000 | 3,877; 4,364 | 4.6; 4.1 | 43; 35 | |
| C | the same | 8,500 | 5,501 | 3.8 | 0 | |
| C | a worker's inits take turns to mount | 8,500 | 5,811 | 4.0 | 1 | |
| C | a host's inits share seven turns | 8,500 | 5,728 | 4.0 | 1 | |
| C | *unsafe:* no new tmpfs | 8,500 | 7,960 | 3.1 | 0 | |
| C | *unsafe:* and no remount of the root | 8,500 | 7,544 | 3.2 | 1 | |
| D | a new slot before another run's init is replaced | 8,500; 8,500; 7,500 | 5,299; 4,949; 5,323 | 3.9; 4.1; 3.7 | 1; 1; 8 | |
| D | and a worker's inits take turns | 8,500 | 5,705 | 3.8 | 0 | |

## What stops it

1. **`tasklist_lock`.** An init whose program was slow to start called `setpgid` every 20 ms, to learn whether it had reached `exec`. That takes the lock for writing. On A, waits for it were about 3.1 of the profile's 7.7 ms.
   On B the call waits until the child says that it is at `exec`, and the looks grow rarer. Writers' waits fell from 2,167 µs to 50. The two were not timed in turns.
2. **The mount lock.** A new tmpfs takes it nine times: a mount, three binds, four moves and an unmount. With a third of the cores idle, most blocked inits were in `do_lock_mount`. Taking turns moved the queue, and gained about 5%, which is within the noise.
3. **CPU.** With no new tmpfs a create still costs 3.1 ms, so 10,000 would need 31 of the 32 cores.

B's profile at 9,000, in µs for each start:

| | µs | of which |
|---|---|---|
| helpers | 1,675 | `mount` 411, `execve` 153, `vfork` 133, `umount` 56 |
| workers | 1,149 | ending a sandbox 300, Go's scheduler 212, starting it 175, looking for stalls 88 |
| soft interrupts | 375 | the walk over CPU cgroups 137 |
| the program | 363 | its exit 141 |
| the load, schedulers, ledgers, collectors | 246, 217, 138, 56 | |

## Wrong guesses

- That the remount's expedited RCU wait limits the rate. Leaving it out gained nothing.
- That replacing other runs' inits keeps a full worker behind. In a model of one, an eighth more slots leaves 7% of starts replacing an init. On D the rate did not move, so that was not kept.

What is left to try is fewer mounts for `/work`, `/tmp` and `/dev/shm`. Links would need two in place of nine, but change what `getcwd` says. Keeping an untouched tmpfs [leaves a trace](default-kept-inits.md).

## A command

Its target of 2.1 ms is missed too, and no new design was tried. One profile of 2,074 a second, on 12 cores of a busy machine, adds up to 2.9 ms: helpers 1,069 µs, workers 872, the program 267, the load 230, soft interrupts 191 and schedulers 182.
The largest single costs are joining its cgroups (282, of which 171 waits for `cgroup_mutex`), two examinations of its host (132) and looks for stalls (99).
