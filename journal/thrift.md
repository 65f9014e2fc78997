# Threads, heap and stacks in proportion to the work

## The problem

Between processes that are mostly asleep, the same call cost twice as much with four threads as with one, whatever the
[transport](transport.md). When a goroutine hands work to another, Go wakes a second thread in case it is needed. That thread
finds nothing and goes back to sleep, and on a virtual machine each of those steps leaves the guest.

With the new transport in place, profiles of single creates showed three more costs of the same kind:

| share of the role's CPU | worker | scheduler |
|---|---|---|
| collecting a heap of a few MiB | 4% | 14% |
| growing the stacks of new goroutines | 6% | 4% |
| the monitor thread, once it had one thread | 11% | 6% |

## Options

| option | verdict |
|---|---|
| `GOMAXPROCS=1` for workers, set by the launcher | Workers' CPU fell by a quarter. But any worker may become a witness, and a worker alone on a large machine needs many. |
| A fixed ballast on the heap | With the above, schedulers' CPU fell by 30%. But a machine with 1,152 workers has no memory for it. |
| **Follow the load** (`platform/thrift`) | A thread for each 0.65 of a core lately used, and room for four seconds of allocation, within a bound. It grows at once and shrinks after 3 s. Chosen. |
| Drive that with a timer | An idle worker would wake for it, or else notice a burst late. Messages drive it instead. |
| Keep goroutines with grown stacks (`thrift.Go`, and gRPC's stream workers) | Stack growth in a worker went from 7% to 3%. Chosen. |
| Drop stopped timers, which still wake a sleeping process | `strace` showed two or three such wake-ups a second. Getting rid of them changed nothing that we could measure (0.81 cores and 0.84, for 240 workers). Not kept. |

Those figures are from five cores of a busy machine, with simulated sandboxes, once each. On a quiet 32-core machine (AMD EPYC),
`singles.json` at 28,000 a second for 7 s, twice each in turn:

| each row includes those above | cores in all | schedulers | workers | p99 to accepted, ms |
|---|---|---|---|---|
| a thread for each 0.4 of a core | 19.8, 20.3 | 4.9, 5.7 | 9.8, 9.6 | 1,998, 213 |
| **for each 0.7** | 19.5, 19.3 | 4.9, 4.7 | 9.7, 9.7 | 209, 171 |
| ledgers and workers stay on one thread up to 0.35 | 19.5, 18.6 | 4.8, 4.5 | 9.9, 9.6 | 121, 201 |
| a spool syncs 4 times a second, and a witness relays every 8 ms | 18.1, 18.1 | 4.9, 4.7 | 8.5, 8.7 | 99, 308 |

The third row is within the noise, and one thread does nothing else while it waits for an fsync, so it was left out. The fourth is a real 5%,
but it holds a slot 150 ms longer, and so slows everyone who runs short jobs one after another. It was left out too.

The monitor thread's timer slack went from 1 ms to 5. That took 30% off the workers' context switches. Their CPU fell from 1.22 and 1.14 cores to 1.04 and 0.91 with
simulated sandboxes, and from 0.78 and 0.80 to 0.67 and 0.69 with real ones. One real exec took 4.5 to 5.5 ms before, and 4.9 to 5.1 after.

## A witness's share

With 20,000 creates a second on one machine, the first witness of each cell ran for 0.39 s in each second and waited for a core
for 1.06. It had one worker's share of the machine, beside schedulers and ledgers with 29 each. A seated witness now takes the same
share as they do (`platform/favour`), and at 28,000 a second it waits 0.6 s.

## Wrong guesses

- **That an idle worker would have one big cost to remove.** At 1.3 creates a second it spends about 2.4 ms on each, and nothing in its
  profile is over 12%. It wakes about a dozen times a second, each time to cold caches. Only fewer processes on a machine would change that.
- **That a collapse with 40% of the machine idle meant a lock or the disk.** It happened on tmpfs too. On this virtual machine,
  threads queue for a core while a third of every core is idle, and none of these runs had more than about 22 of the 32 busy.
