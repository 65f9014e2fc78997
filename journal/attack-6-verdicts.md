# A non-author tries pauses, evictions and `cpu_time_s`

All on real sandboxes, on a machine with a load of 50 to 150.

## A wait for a broker was scored

Only the worker can start a broker. With the worker stopped, busybox's `cat` waited in `sendfile` until its timeout, and `frozen_s` was 0 in 1 run of 3 (4 of 6 for its finder).
A sandbox that has called for a broker was meant to get the worker's pauses in `frozen_s`. Two races broke that:

- The mark was set by a new goroutine, while the old one went on to read the ending. It is now set first.
- A command's exit comes from its visitor, and its call for a broker from the init. After a pause the worker now pings the init, whose answer comes behind any such call.

Since then 6 runs of 6 have `frozen_s` 3.5. The reason still reads `timeout`: stopping the init's clock would not stop the program's own timers, so the outcome is unscorable either way.
The network's mark is set before it can be used, so the relay and DNS have no such race.

Pauses under 0.8 s were not counted at all, however many there were. For a timeout they are now added up. Pauses under 0.3 s can still go unseen, and a program's own timers go by the longest alone.

My first test used `flock`, which that root does not broker, and a start time that a busy machine missed. The second showed the race only with one Go thread (2 runs of 3).

## What held

- Six sandboxes of 600 MiB on a worker of 1,536, with timeouts of 3 s, of which two were killed after 0.9 s. The others completed, after stalls of up to 3.7 s. The next sandboxes in all six slots had their whole quota.
- A burst while the worker was paused gave no false `out_of_memory` or `timeout`. The three borrowers that died read as evicted.
- The new fields have no feature bit, and need none yet: the protocol's version has gone from 3 to 4, so no worker that lacks them can join.

## Open

- In that burst the kernel also killed the one sandbox that had reserved all its memory. It has a known-issue test. A lower `oom_score_adj` for sandboxes that cannot borrow should mend most of it.
- Children that nobody reaps escape a command's `cpu_time_s`. It has a known-issue test.
- `starved` comes easily on a busy host: five of six programs that wanted 15 to 50% of a core had it within 6 s. A true failure that is starved in all three tries ends as `Lost("starved")`.
  Whether a program can starve itself, by pinning bursts of threads to one CPU, needs an idle machine and was not settled.

Not tried: swap, a stampede, and several workers on one host.
