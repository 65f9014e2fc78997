# Freezes, signals and bad disks of a host

## Freezes

After a pause of 3 s, a test runner's own timer fired, and it printed `fail` under exit code 0. No exit code shows that, so every outcome has `usage.frozen_s`.

| option | |
|---|---|
| Lose every sandbox that lived through a pause | A live migration would lose a whole host's sandboxes, agents' long sessions too. |
| The worker's clock | A worker can be paused while its sandboxes run on. |
| **The holder's clock** | It already ticks five times a second at real-time priority, in a page that every helper reads. It costs a start two more reads of the clock. |

A helper needs the longest freeze since its program began, with no lock, since the holder can be stopped at any instruction. So the page has one time for each 20 ms of length:
when the last freeze of at least that length ended. A freeze reads as the whole gap between two ticks, so up to 0.2 s too long, and never too short.

A pause of the worker alone stops a sandbox's network. That used to lose the sandbox if its program then failed, and was missed under exit code 0. It is now a freeze too, and so is a wait for a port.

## Signals

Only six fatal signals were counted, so SIGUSR1 read as exit code 138, and SIGSTOP as `timeout`. Now all count but SIGCONT.

SIGSTOP cannot simply lose the sandbox, since stopping every process is one way to pause a host. So the tracer times each spell in which the host has any of a sandbox's processes stopped.
The longest goes into `frozen_s`. If the spells add up to over 0.25 s, the holder saw no freeze, and the program timed out, it is lost: that covers `cpulimit`, whose stops are short.

Each worker had its own program on `signal_generate`, so a host of 400 ran 400 for each signal. Looking at every signal would have made that costly. They now share one.

## Freezers and debuggers

These send the sandbox no signal, so a program that needed 1 s of its 3 and was frozen alone for 4 read `timeout`.

| option | |
|---|---|
| Read each thread's state at the stall meter's looks | Every sleeping sandbox would pay, and an hour's looks are minutes apart. |
| Trace `sched_switch` | It is exact, and slows every switch of the host. |
| **Trace three rare events** | `cgroup_notify_frozen` times a freeze of cgroup v2 exactly. A move in v1's freezer, and the SIGCHLD that a tracer of the host gets, only show that a hold may have begun. |

The last two count as a stop that never ends, so later outcomes of that sandbox are delivered and not scored. That is too long, and never too short.

## Can a freeze go unreported?

A test once found no `frozen_s` on a command of 1.8 s that it had meant to stop. We stopped a worker's processes 40 times in that test's way, under commands that printed their own first and last times.
Of 1,522, 729 spanned a stop, and each reported all of it. Listing and stopping the processes took up to 2.05 s, so that command could well have ended first.

Reading the code found cases that the test could not have met.

| case | |
|---|---|
| A command's sandbox ends under it | It had an empty usage. Mended. |
| An outcome comes during the worker's own freeze, or just after the thaw | The worker had yet to note it, and the tracer misses some freezes. Mended. |
| A process dies while the host has it stopped | The opposite: no SIGCONT came, so the sandbox seemed stopped for good. Mended. |
| The host freezes one sandbox alone, while a thread waits for its broker | The kernel never calls that cgroup frozen. Mended: a stop now begins at `cgroup_freeze`, where the tracer walks from the cgroup to one of its threads. |

## A root's disk

A program reads its root with no helper in between.

| option | |
|---|---|
| Lose every sandbox that uses the root | One bad sector would lose bystanders, for as long as anything reads it. |
| Look for `EIO` at each system call's return | It slows every call on the host, and terminals give `EIO` too. |
| **Note which disks each sandbox has read from** | It runs only for a real read of a disk, and sees page faults and `exec` too. |

A sandbox is lost if one of its disks failed any read in its life. Disks were hashed to 32 classes, and loop devices to 32 others, so that an account needed one word. That [lost sound forks](bugs/another-disk-loses-a-fork.md), so it now names them.
A filesystem that has shut down fails with no read at all, so each outcome also asks its root for an attribute. Failures of bio-based volumes are traced, but that is untested.

## Hosts that cannot be traced

They used to get a warning, and three more programs stood in for a kernel with no BTF. A worker now refuses them without `--allow-untraced`, and those programs are gone.
