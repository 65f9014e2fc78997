# What bounds starts in images

**The problem.** One machine of 32 cores stops near 1,300 starts a second in images, with half of its cores idle. The target is 2,500. [Two](kept-containers.md) [attempts](mount-phases.md) had timed the init's steps, but not where the kernel made it sleep.

**The outcome. The target is still missed.** The bound is the kernel's lock on mounts, on virtual CPUs that are slow to wake.

## The measurement

`host-images.json` for 15 s at `5b5e8695`, on a virtual machine of 32 cores with Linux 7.3, once at each rate and in this order. `perf` ran for 1.5 s of each, which slowed it. None lost a sandbox, and all missed the limits.

| offered a second | started | cores | stolen |
|---|---|---|---|
| 1,600 | 451 | 13.4 | 21% |
| 2,500 | 1,063 | 14.7 | 8% |
| 2,000 | 1,206 | 15.3 | 6% |

These are the sleeps in the last row, while it started 1,290 a second:

| an init sleeps | times a start | ms each | tasks | holds a pass of the gate |
|---|---|---|---|---|
| for a grace period, to remount its named root | 1 | 5.9 | 7.6 | yes |
| on the mount lock, to attach | 1.15 | 3.6 | 5.3 | yes |
| on the mount lock, to make its overlay | 0.95 | 3.7 | 4.5 | yes |
| on the mount lock, to move mounts back | 0.2 | 4.9 | 1.4 | partly |
| for a grace period, to unmount and to end its overlay | 1.8 | 14 | 33 | no |

So the gate's 20 passes are all in use, and half of them are queued for the mount lock. An init takes that lock 15 times, but once it has it, it mostly keeps it: it sleeps only 2.3 times.
The lock is handed over about 3,000 times a second, which is 0.33 ms each. A hand-over waits until the next holder's virtual CPU runs. 2,500 starts a second would need 0.17 ms.
About 120 new inits were also made each second, ahead of need. Each copies two mount namespaces under that lock.

## The options

| option | bound | |
|---|---|---|
| More passes, or none | The queue grows, and the hand-overs are no quicker. | Tried before: 1,540 at best. |
| Remount outside the gate | It frees 7 passes, which then join the queue. | Tried before, by mistake: 5%. |
| No grace periods | The kernel waits for one in every unmount, at every overlay's end, and in every remount of an overlay, whose new options it frees in the same way. Callers share them, so two in place of three would leave as many on the host. | Not built |
| Bind the carried mounts, in place of moving them in and out | 9 takings in place of 13, but nearly as many sleeps. Each bind allocates for every CPU while it holds the lock, which was seen to sleep for 37 ms. | Not built |
| An overlay that stays, with its upper directory emptied beneath it | It needs no mount but `/dev`, and so could reach the target. The kernel's documents call its behaviour undefined, and a slot would have to match the image too. | Not built |
| Make nothing ahead while starts are late | It takes the new inits out of an overload. | Built |
| Leave room in the pool of disks for those that come back | Spares filled it, so each that came back pushed one out. | Built |

At the 8.5 ms of CPU that a start takes on a calm machine, 2,500 a second is 21 cores. These machines have had a tenth or more stolen whenever so many were busy.

## The lock on processes

With no image, the same convoy forms on `tasklist_lock`. A job took it nine times, and a lean one ten: to fork, to make its group, to exit and to be reaped, and for each of its init's looks at its children.
It is now eight, and `test/budget` counts the looks. Each of the four that are left guards a promise: the exit code comes before the reaping, nothing is left alive, the program is reaped, and so is every other child. That is not enough to end a convoy, and was not timed.

The three profiled runs all failed. They were offered [1,600](runs/host-images-offered-1600.json), [2,000](runs/host-images-offered-2000.json) and [2,500](runs/host-images-offered-2500.json) a second.
