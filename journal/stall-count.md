# The kernel counts waits for a CPU, beside the estimate

[The estimate](stalls.md) looks at a sandbox an eighth of its age apart. Ten jobs that polled for 45 s and were then starved for 3 s had 7 failures scored.
Two things hid the stall. It came after the last look, and the threads' counters went with the threads. And a long interval shows only its average.

## Options

| | |
|---|---|
| Look twice a second for ever | Rejected on reading. It reads every thread of every busy sandbox, and still misses the last half second and all threads that end between looks. |
| BPF as a trigger for looks | Rejected on reading. A program that exits as soon as it gets its CPU back is gone before the look. |
| The count in place of the estimate | Built, and measured below. It is blind to too much. |
| **The count beside the estimate** | Chosen. Either can call a program starved, and the larger stall extends a timeout. |

## The count

Programs on `sched_switch` and `sched_wakeup` keep, for each counted cgroup, how many threads run and how many wait. A stall is the integral of 1 − running / wanted.
The worst stretch is kept in the kernel too, as a backlog that drains at a quarter of the time. Tracing programs may take no lock, so the numbers of threads share one word.

The first guess was that "exact" would need no cases. It needs four, or a program could starve itself and escape its verdict:

- A wait for an idle CPU to wake is no stall.
- Threads that wait behind their own sandbox, or have narrowed their affinity, want only one CPU between them.
- Once a cgroup has drawn its period's quota, it is owed nothing. A credit for running beyond the limit was rejected on paper: with a cap, a long system call looks like a stall, and with none, stolen time piles up as credit.
- A thread's state is kept by its task, since a wake-up can come for a thread that never slept.

The count begins at the first look that finds a sandbox awake. So a brief sandbox and a sleeper make no call for it, and `test/budget` passes unchanged.

`BenchmarkSwitches` has two processes on one CPU wake each other, for two switches and two wake-ups. Three runs of each, on a busy machine, took 6.9 to 7.2 µs without the programs, 7.6 to 7.8 with them, and 7.8 to 8.3 when counted.
So every switch of the host costs about 0.3 µs more, and a counted one 0.5. The programs load the kernel's fields directly. A helper call for each was not tried.

## Both, on the same programs

One run each, on 4 cores of a busy machine, alone and then beside 8 spinning processes. Each program first polls for 0.6 s. Seconds. "Slower" is the difference of the two wall times, and is the best guess at the true stall.

| program | limit, cores | alone: estimate | count | slower | beside: estimate | count |
|---|---|---|---|---|---|---|
| one thread | 1 | 0.06 | 0.00 | 0.16 | 0.16 | 0.11 |
| one thread | 0.1 | 0.00 | 0.00 | 0.03 | 0.00 | 0.01 |
| 8 processes | 1 | 0.00 | 0.00 | 0.08 | 0.04 | 0.11 |
| 8 processes | 0.5 | 0.00 | 0.00 | 0.27 | 0.10 | 0.17 |
| 4 processes | 4 | 0.38 | 0.17 | 3.99 | 5.05 | 4.09 |
| 16 processes | 4 | 0.86 | 0.24 | 3.71 | 4.46 | 4.00 |
| 4 processes pinned to one CPU | 4 | 0.08 | 0.00 | 1.16 | 1.63 | 1.10 |
| 2,000 runs of `true` | 1 | 0.05 | 0.00 | 6.20 | 6.37 | 5.92 |
| the same | 4 | 0.17 | 0.01 | 1.54 | 3.47 | 1.31 |
| a pipeline of three | 4 | 0.10 | 0.05 | 0.55 | 2.81 | 1.53 |
| two processes in ping-pong | 4 | 0.34 | 0.00 | −2.20 | 0.85 | 0.39 |
| a pool of 8 Python threads | 4 | 0.29 | 0.02 | 0.15 | **1.59, starved** | 0.57 |
| a poller | 1 | 0.12 | 0.00 | −0.12 | 0.16 | 0.05 |
| one long system call | 0.1 | **0.92, starved** | 0.00 | 0.32 | **1.21, starved** | 0.02 |

The count is nearer wherever the two differ much. The estimate called the last program starved on an idle host.
So while the count runs, what the estimate finds in a throttled interval extends timeouts but starves nothing.
That was not enough. On a host with 27% stolen, a real stall during the call was projected over the time that it took to repay it, or so the counters suggest. No rate is now projected while a counted sandbox is throttled.

The estimate stays, because the count does not see stolen time, disks, images, the first half second, or threads that are pinned to several CPUs, and a worker with `--allow-untraced` has none.
A false alarm costs a rerun, and a miss costs a wrong score. [Later](#stalls-that-spoiled-sound-trials) the count took over where it sees all.

With the count, the ten jobs had no failure scored (one run).

## Commands that exit with 0

A starved runner that prints its failures and exits with 0 was scored unless its call set `output_is_verdict`, and four frameworks give no way to say which command grades.
Making every starved exit unscorable in the worker was rejected: a caller who grades by the exit code would rerun successes for nothing. The adapters and the proxy now set it on every command, unless they know that it is not the grader.

The price is more spoiled trials on an oversold host. At a load average of 270 on 32 cores, both sound trials of the conformance test of verifiers ended in errors, presumably starved. [Packing](packing.md) is the way to oversell without that.

## Stalls that spoiled sound trials

Two tests failed on a host with 7 to 30% stolen. *Wrong guess:* that the meter had invented their stalls, or had counted reclaim at a sandbox's own limit. A `dd` that dies at 2 GiB read 0.01 to 0.02 s of stall when alone. The fault was in what a true stall spoiled.

| what a stall spoiled | mend |
|---|---|
| A Harbor trial that went over a limit which it had not named was reported as starved, and so as worth a retry | The limit is named first. |
| Harbor's own `mkdir` and `rm`, which name the verifier's logs. The first meets a cold image. | Commands of file utilities alone grade nothing. |
| A verifier that gave 1 | It is scored. `1.0` is not, since some tasks write that for a speed-up that failed. |
| Set-ups and agents' commands that exit with 0, in verifiers and Inspect | The adapters ask which phase it is. |
| verifiers' relay, which lives through a rollout and is ended by SIGTERM. One starved stretch spoiled even a success. | That ending is no failure. Of the mends, this one made the test pass: with 45% taken 0 of 4 runs passed before it, and with 40% 4 of 4 after. |
| A death at a program's own limit of memory | It is scored if it had no alarm. The kernel's kill is sent from the sandbox's own thread, and had counted as one. A model that tested this made a queue grow behind a stalled image until the limit, so a long wait for I/O still spoils it. A pinned thread that is starved of CPU could do the same, which we accept. |

NeMo Gym and SWE-ReX show no phase, so they start with the whole image, as under Docker. That costs a cold start the whole download, and was not timed.
Keeping successes and rerunning failures raises a starved host's rate of passes. Exit codes have always had that bias.

**The count now sees stolen time.** Each event of a running thread reads what its CPU's queue has had stolen, and a third program, on `sched_stat_runtime`, makes each tick an event. So no stretch is averaged. Wall time less run time was rejected: some kernels leave interrupts out of run time, and a program can cause those.
Its test points that program at the queue's clock, since no hypervisor can be told to steal. The estimate took the worst of all CPUs for threads that had ended, so it no longer starves a program beyond the count, unless threads are pinned or a shared quota ran out.
This gained nothing that we could measure: in one run each, with 4% stolen or less, old and new called the same of five programs starved, but for a pipeline that the new run really slowed twofold.

**A hung scratch disk starved nothing,** at any age, since a stall was only the neighbours' share of the queue. The measure that each disk gets once a second now tells the meter, which counts it if a thread is waiting.
Counting it regardless was rejected on paper: one slow commit of a journal in the background would spoil an hour's failure.

**A group's disks are added up** as its own share of the queue. For CPUs that was not built. The count decides whom a thread waits behind as the wait begins, so leaving out siblings would hide strangers' turns too, and a miss costs a wrong score.
