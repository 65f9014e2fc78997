# Bugs that the instruments found

Each was found by `swarmbox bench` and its checker unless it says otherwise. Times are seconds since
the load began. "Real" and "simulated" are the runtime; all ran on one 32-core machine.

| | rule | faults | what the history showed | cause | fix |
|---|---|---|---|---|---|
| 1 | `P6.forward-in-creates` | any that slows a ledger; simulated and real | A read said `exited` at 16.1. A retried create said `accepted` at 18.2. | When the ledger took over 100 ms, the scheduler guessed the state. | `8ee7232`: it says `unknown`. |
| 2 | `P7.stale` | every ledger node cut off, 44 to 49; simulated | A process started at 44.9. At 51.0 it read `accepted`, and not stale. | A publish that was held up by the cut counted as fresh when it was committed. | `0151a6a` |
| 3 | seen in the figures | all three witnesses cut off, 27 to 32; simulated | 360 creates got 429 with the fleet half empty, 48 of them after the heal. | Waiting for witnesses was reported as a lack of room. | `8ee7232`: it is a 503. |
| 4 | `P9.lost-in-time`, `P7.stale` | every ledger node killed, 5 to 23; real | At 23.8, 2,461 reads gave `accepted` or `running` for sandboxes of workers that had been unable to publish since 5, most not flagged stale. | A restarted replica counted a worker's silence from its own start. | `c03d858`: an error, until it has heard from the worker or has a verdict. |
| 5 | `P9.lost-in-time` | power loss of everything at 8 and 20; real | A worker joined again at 11.5, but its old sandboxes read `running` until 33. | The worker's note of its last incarnation did not survive a power loss, so joining did not end it. | `d6b6825` |
| 6 | none at first; now `P5.not-queued` | none, but the host's starts were saturated by other work; real | Creates were accepted in 20-50 ms and started over 2 s later. 68 had not started when a fault came. | Admission did not refuse when starts were already late. | `d6b6825`: it refuses once a start has waited 400 ms. |
| 7 | `test/e2e` | every ledger node frozen, and one witness paused for 250 ms; real | A create got 503. | The scheduler's hedge split the witnesses' votes, which only the ledger can settle. See [hedging-and-the-ledger.md](hedging-and-the-ledger.md). | `e34e77c` |
| 8 | a restart loop, now in `test/e2e` | everything stopped or killed, then `up`; real | Creates were refused just after `ready`, in 4 restarts of 11. | The ledger still listed the workers' earlier processes. | `31ed98e` |
| 9 | `P12.no-stall`, `P5.room` | `kestrel-faults.json` at scale 0.002: a scheduler restarts at 50 while one ledger node is paused; real | At 50.8 and 51.0 it refused 199 creates without trying a worker, with 676 slots free. | It had no view yet, and took that for a full fleet. | `d419a5f`: it is a 503. At `61479cf` that workload passes. |
| 10 | `P9.explained`, and others | none; 40 sandboxes spin on two CPUs (`worker-cpus-saturated`); real | Calls took up to 13 s, a worker was fenced, and 6 sandboxes read `lost`. | The sandboxes' cgroup had a thread's weight for each CPU, but the kernel weighs a worker's whole session, or its v2 cgroup, as one thread. Here it was worse, since workers that had 32 CPUs set the same cgroup's weight. | `b7bf92f`: the two weigh the same. Accept p99 was then 18 ms. |
| 11 | seen by the Python SDK's tests | a worker paused during an exec; real | The call hung for 63 s. | Only the connection's keepalive ended it. | `405c4bb`: it ends when the sandbox reads `lost`. |
| 12 | seen in the figures | the ledger leader's disk stalls 200 ms at a time; simulated | Accept p99 was 650-980 ms for as long as that lasted. | Raced keys need the ledger, and such a leader still sends enough heartbeats to stay one. | `a223677`: it hands over to a peer with a faster disk. The p99 was 7-35 ms from 2 s on. |
| 13 | `P7.stale` | a worker paused, 12 to 19 (`witnesses-one`); real | A process ended at 12.1. At 19.3 it read `running`, and not stale. | The worker woke and published before it had heard of the exits that it had missed. | `3229d89`: it flags its state for a second after a pause. |
| 14 | `P5.room`, `P12.no-stall` | none, but another cluster on the host had a burst of starts; real | 16 clusters refused up to a fifth of a second's creates, with room, in the same seconds. | One late start closed the whole host for 100 ms, even when its queue had drained. | `106f1d0` |
| 15 | `P7.stale` | a worker's disk full, 473 to 491 (`mixed-1` of the soak); real | A process ended at 479.5. At 491.2 it read `running`, and not stale. | By reading the code: the spool stopped saying that it had stalled before it had told the worker of every exit. | `a55c13f`; that scenario has not been run since. |
| 16 | `P5.room` | two of six workers killed, on a host whose starts were late (`packing-nodes-fail`); real | A create was refused after 8 offers and 155 ms, while two small workers had room. | By reading the code, and a unit test: a create that waited for a busy host had used up its 8 tries, so each turn gave it one offer. If that went to a full or dead worker, it was refused. | It now keeps waiting, with one offer a turn, until its patience ends. |

## Found by the simulation and the fuzzers

A seed replays at the commit named with it; see [simulation.md](simulation.md). The first two were
found before the simulation was first published, and its seeds have since been dealt afresh.

| | promise | found by | what happened | fix |
|---|---|---|---|---|
| S1 | P3, and recovery | 6 of the first 600 seeds | A worker of another cell restarted at a witness's address. A newcomer copied its map, so a key got two sandboxes. The copy also sealed it with the wrong cell's epoch, so its own cell never had a fast path again. | `65aa444`: a copy names the cell's random ID. |
| S2 | P7 | 1 of the first 600 seeds | Every ledger node restarted. A publish that had been repeated through the outage then counted as fresh, and a sandbox that had run for 6.8 s read `accepted`, not stale. Bug 4's fix had missed this. | `cdd432f`: stale until a second publish. |
| S3 | retention | seeds 509 and 2395 at `9013a83` | The cell's clock leapt when a replica that was ahead proposed again, and a record expired early. The leap can be as long as an outage that only that replica sat through. | `7b43067` |
| S4 | keys are freed | seed 2136 at `9013a83` | A key marked as expired in the epoch being settled was held for good, unless other keys came. | `14015f2` |
| S5 | P3, for a key used again | seed 990 at `53055c5`; `NO_FAST_CHECK` in the model | A vote from before the fast path opened was logged after it. Retries then got the expired ID instead of the new one. | `4e8a7a4` |
| S6 | bad input | `FuzzCalls` | A `Place` or `Exec` with no command crashed a worker with the simulated runtime. Only a scheduler can send one, and schedulers check. | `f8b066b` |
| S7 | bad input | `FuzzRestore` | A checkpoint that named a missing run was accepted, and crashed the replica later. Checkpoints have checksums, so this needs a bug. | `f8b066b` |
| S8 | bad input | reading, to write `FuzzParseEnding` | A malformed frame from a sandbox's init would have crashed its worker. | `f8b066b` |
| S9 | bad input | `FuzzDigestsAndReplies` | A digest that listed a worker twice could later crash a scheduler. | `edbc02d` |
| S10 | P9 | seeds 6638 and 7106 at `4e8a7a4` | A replica woke from a pause, restored a checkpoint, and said `accepted` 36 s after the worker was last in touch. Restoring set its clock back, and S2's fix could itself understate an age. | `1539cc9`, `dea22f9` |
| S11 | P7 | seeds 1823 and 8224, before `9948f55` | A sound ledger answered 503 just before a verdict, if the worker's last publish had come late. See [replaced-tests.md](replaced-tests.md#the-503-before-a-verdict). | `2d322a7` |
| S12 | retention | long seed 4, when the simulation first ran the real ledger | A leader that could not commit for 22 s went on proposing. All its entries were then applied at once, and each aged the state by up to 2 s. A loss in the first had expired by the last, so a sandbox went from `running` to 410 and never read `lost`. With the default retention that takes an outage of 15 minutes or more. | An entry says how far it may move the clock by which things age: `72098ea` |
| S13 | P9 | seed 187, at the same time | A publish reached a replica that had not caught up. Its empty state could not say how late the publish was, so it counted as on time. It waited in the queue until the replica had caught up, and renewed a lease that had ended 6 s before. The sandbox read `running` after 15.3 s. | A replica refuses publishes until it has caught up: `53f3f57` |
| S14 | P10 (a cursor), and P8 | seed 1140 of `TestPromisesOutliveACellsLives`, at `584d040` | When a group is founded or accepts a loss, each replica takes the new generation from its own wall clock (`choose` in `core/join.go`). Two elected a leader and began a life before they had heard the third, whose clock was ahead. Its term then raised the generation, so a second life began 0.5 s later, and a cursor of the first got 400. If the third were cut off just then, the second life would begin when it came back, and would kill the cell's sandboxes. | Each replica now says what its clock read when it started, and all take the latest of those, or one more than the generation of the best log's last entry. Holding the first election until all had started Raft was weighed and not built: two healthy replicas would then wait for a dead third. A replica that restarts while the others are writing their choice can still choose a later one: see [below](#what-is-left-of-s13-and-s14). |

## What is left of S13 and S14

S13 has [since been mended](bugs/held-publish-reads-running.md).

Both were reproduced by hand-made schedules at `815af5a`, in simulated time. Neither is mended, and [limits.md](../docs/limits.md) states both. Neither loses a committed entry.

**S13: a publish that is held up across a restart of the whole ledger.** The ledger takes a worker's first publish to show that it was in touch 10 s ago. That is its lease, and 1.6 s for the way.
Here a worker sent its last publish as its lease ended, and died. Times are from when it last heard its ledger, and the promise is 15 s.

| the publish is held for | last `running`, if the ledger had replayed its log when it was sent | if the replay ended only as it arrived |
|---|---|---|
| 1.5 s | 14.6 s | 14.6 s |
| 2 s | 15.1 s | 15.1 s |
| 5 s | 16.3 s | 18.1 s |
| 15 s | never | 28.1 s |

So it breaks P9. Every such answer was flagged `stale`, and `lost` never came early. The mend is to answer 503 until the worker has echoed an answer from after the restart.
A replica cannot tell whether the others restarted too, so every restart would cost one more publish of 503s, and a round trip on a slow link. `TestALedgerThatWasAwayDoesNotSayRunning` forbids that.

**S14: a replica that restarts while the others write their generation.** It reads its clock again, and their pulses do not show their choice until it is durable. So it chooses a later generation, and its term raises the group's when it is next heard.
In the core's simulation, one replica of a new group lost power just as the other two began that write, and came back with its clock ahead. Each row is 100 seeds.

| a disk's delay | the replica is down for | two generations | the second came after at most |
|---|---|---|---|
| 3 ms | 50 ms, or 1 s | 0 | |
| 0.5 s | 1 s | 0 | |
| 2 s | 1 s | 100 | 3.1 s |
| 2 s | 1 s, and is then cut off for 30 s | 100 | 29 s |

In every run the replicas agreed, and kept every acknowledged entry. From reading `beginLife`: the second life kills the cell's sandboxes, turns down its cursors, and rebuilds the witnesses' map from what was published.
So a key that was accepted and not yet published can run again under another ID, which breaks P3, and its first ID may never reach the feed.

| mend | why not |
|---|---|
| A pulse shows the generation that is being written. | It only narrows the window. A replica that has not heard that pulse can still choose from the restarted one's clock. |
| Count losses in bits of the term below the clock's, and begin a life only when that count changes. | It should close the window, since the count depends only on the best log. But it changes what terms on disk mean, and a mistake would skip a new life, which is worse than one too many. It is the one to try next. |

## Not bugs, but limits to know

- **429 after 503.** A key whose first try had an unknown outcome can be refused on the second, and
  still start from the first. That happened to 15 keys in the run of bug 3. The result reaches the feed.
- **A key can be answered with a sandbox that never runs.** If a worker is fenced while its claim is
  undecided, a retry gets that candidate's ID, which then reads `lost`.
- **Two empty ledger disks of three** stop the cell until an operator steps in, as documented. A random
  schedule got there by wiping a second replica before the first had a quorum to catch up from.
- **A disk that all three replicas share is one fault.** When this machine stalled for about 16 s,
  six separate clusters on it lost their ledgers' leaders at the same moment, and all lost sandboxes.
  The checker failed those runs, rightly, since no logged fault explained it. It now notes such stalls.
  With no such stall, the same five random schedules and `kestrel-faults.json` were run again, and broke no promise but bug 9's.
- **A panel shrinks to the workers that are alive.** With two left, wiping two disks put a cell's keys in
  doubt. In the same run a worker lost its disk 60 ms after accepting two sandboxes, and both witnesses'
  disks went too. They read `lost` by ID, but never reached the feed. `P10.reaches-feed` fails that.

## Random schedules

23 seeds were run, each about 15 overlapping faults of every kind and role in 48 s, on six workers with
real sandboxes, at commits from `1fef8d8` to `6e2184f`. 17 passed. One showed bug 4 again, and passed after
its fix. Two wiped a second ledger disk, and one every witness's disk, as above (one of these three ran
simulated). Two broke rules about time while the machine was overloaded, and other clusters on it were slow
in the same seconds: one refused with room as starts ran late, and one stalled for 8 s at a load average of
250. That the load was the cause is likely, and not proven. None had a duplicate, a wrong result, a
worker over its capacity, or a late fence.
