# An upgrade starts a new worker beside the old one

**The problem.** A restart drains. So a machine took no work for up to 65 minutes, and then lost any sandbox that was older.

| option | |
|---|---|
| Hand live sandboxes to the new process | A trial kept a killed worker's descriptors, but every verdict's evidence, commands' output, the image server and the lease would need a format between releases. Thousands of lines. Not built. |
| **Leave them with the old process, as nginx does** | Chosen. Nothing passes between releases but a table of nine numbers for each generation, and files that are checked as they are read. |

## One capacity

Workers already count each other's promises on a host. A trial showed two gaps: they do not with `--cpu-millis`, and the new one published all of its room as free.

| option | |
|---|---|
| The new worker takes nothing until the old one has stopped accepting | No race, but creates pause until schedulers have heard. Not built. |
| More columns in the host's table | Each admission would scan hundreds of rows once more, and the simulated runtime has no such table. Not built. |
| **A table for each worker, from its supervisor** | Chosen. Each generation writes its claim and then reads the others', so both can accept at once. It also carries "ready", "retired" and a notice, so a retired worker that crashes comes back retired. |

## Images

| option | |
|---|---|
| Copy | Twice the disk. |
| Fetch from the old worker | Whatever was not read by its exit is lost. |
| **Hard links** | Chosen. Both write the same bytes, and a hole fails its check. The old cache used to truncate a file that it evicted, which would have emptied the other's, so neither now frees a file that has two names. A retired worker drops what it does not use. |

## The rest

- **The order comes over a socket, and not as SIGHUP.** A signal cannot bring new settings, or report a failure to `systemctl reload`.
- **Names go up by 1,000,** since a machine's certificate covers only numbered names. Ports go up by the count, or the third generation would meet the ports for metrics.
- **The port for metrics is handed over,** so that no scraper's list changes. A retired worker therefore shows no metrics.
- **Wrong guess:** that the command could return as soon as it had retired the old workers. The old one then still answered on that port, and a test read its count of fetched bytes. It now waits until they have heard.
- **A drain now keeps commands' output for the whole minute.** It had been cut to 5 s for the sake of restarts, which upgrades no longer need.
- The chart has none of this. A StatefulSet cannot overlap pods, and a new binary inside a running pod would undo what an image's tag means.

In *workers-upgraded*, three workers are upgraded twice under 20 creates a second, on four cores of a busy machine. The checker counts generations as one worker. Nothing was lost or refused in four runs.
Alone on those cores, the slowest second's p99 to accepted was 185 and 194 ms, against 7 to 30 ms in most seconds. Beside another scenario the whole run's p99 was 51 and 761 ms.

*rolling-restart*, with its longer load, failed once: 15 of 4,774 creates were refused in its eighth second, before any worker had finished draining. It shared four cores with the operator's procedures, and its generator was 750 ms late. Alone on them it passed, with a p99 of 42 ms.
