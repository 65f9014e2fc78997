# The ledger's log, and disks that cannot be trusted

The way of joining still holds, but for [foundings](bugs/foreign-ledger-disk-overwrites-a-cell.md), [tenures](bugs/two-processes-as-one-replica.md) and [watermarks](bugs/one-ledger-down-and-one-restarts.md).
What is said of etcd's server is history: [it has been replaced](raft-library.md).

`internal/ledger/etcdlog`. All figures are real: three processes, each in its own network
namespace, about 220 appends of 10 KiB a second. Unless they say otherwise they are from a 32-core
AMD EPYC machine with all the benchmarks below running at once on its one disk, three runs each.

    go test -run xxx -bench Outage -benchtime 10x ./internal/ledger/etcdlog      # as root
    go test -run xxx -bench 'Steady|Idle' -benchtime 40x ./internal/ledger/etcdlog

## The problem: Raft believes its disk

Entries commit on A and B while C is cut off. A restarts with an old disk while B is out of reach.
A and C elect a leader that lacks the entries. A cannot tell that its disk is old, since a copy from
a minute ago is a perfectly good disk. We saw this by letting a replica start on its own disk, as
etcd does (and as `e3cfbae` did): A and C went on, and answered reads without acknowledged entries.
With a healthy leader the same disk crashes etcd instead, for ever: `tocommit(137) is out of range`.

| option | outcome |
|---|---|
| Start on the disk as it is | Built. Loses data, above. |
| Remove the member, add it back as a learner, promote it | Not built. etcd's own advice, but it needs a quorum, so a restart of all needs a second method. Each step can be cut short by a crash, and an old disk then holds an old membership too. |
| Keep the disk, and hold back whoever is behind until the others have elected | Not built. On paper it needed an order of starting, a guard against stale decisions, and a change of leader to make the leader forget what A had acknowledged. A would still vote before it had caught up. |
| **Copy the log before etcd starts** | Chosen (`16b24c8`). One path for new, restarted, old, empty and damaged disks, and the membership never changes. |

Before every start, a replica takes a log that holds all that it can have acknowledged:

- from a leader, which first commits an empty entry without it, and so proves that it still leads;
- or, with no leader, the most advanced of all three logs. All three must answer.

It takes the peer's database too only if its own does not connect to that log. It writes a new WAL
in which it has already voted in the latest term, and swaps the whole directory in by renaming. The
members are written straight into the database, so addresses may change between runs. A new group
starts its terms from the clock, so that a disk from an earlier group of the same name is merely old.

etcd checks its WAL but not its database. So our values carry a checksum, and a start reads them all.

The price is that we read and write etcd's files, through its own packages. A new version of etcd
must pass these tests before it is taken.

### Five replicas

The same rules hold, with "all five" for "all three" and two bad disks for one. One case is new: a candidate may hold a joiner's
forgotten vote, and be among the two that the leader's proof does not need. But it then lacks the proof's entry, so none of the three that
have it will vote for it.

### What we still do to etcd, and why

| what | why there is no supported way, in etcd 3.7.4 |
|---|---|
| Write its WAL and its list of members | Its own ways to replace a disk are to remove the member and add it back, which needs a quorum, or to restore a snapshot, which makes a new cluster and forgets terms and votes. |
| Replace the private `streamRt` | Its streams never time out (below), and it takes no dialler. Only the reading end dials, and it never writes, so nothing that the listening end does can wake it. |
| Replace the private `ticker` | `TickMs` is read once, at the start. [The one exported way](slow-links.md#rafts-clock-keeps-pace-with-the-network) to call an election cannot end a split vote. |

Both fields are in `private.go`, and a version that moves either fails every test. The supported way to have all three is to use etcd's `raft`
package without its server. That means our own storage, snapshots and transport, which we have not built.

## What costs availability

| what happens | result |
|---|---|
| One replica is down, or returns with any disk | The group goes on. |
| Two or three restart, and at most one disk is old, empty or damaged | It goes on once all three processes run. One with a full disk counts as running. |
| One is down or cut off, **and another restarts** | Stopped until the first answers, with any disk. This cannot be told apart from the case at the top. A new group also needs all three. |
| Two disks are full | Stopped until one has room. |
| Two disks are empty or damaged | Stopped until one comes back, or an operator creates the file `accept-loss` in the third's directory. Entries that only those two held are then gone. |
| One disk is old and another is old, empty or damaged, at once | **Not detected.** Entries that only those two held are lost. |
| All three are empty | A new group. |
| A group of one | A damaged disk is refused. An old or empty one is believed. |

When a write fails etcd ends the process, from a goroutine that holds its locks. We run the program
again in the same process instead, where it waits for room and still answers its peers.

## Failover

Milliseconds without a commit, at `e8784e3`: the range of the three runs' medians, and the worst of
30 faults (12 for the long cuts, 18 for the pause of all). The load's own gaps are about 30 ms.

| fault | median | worst |
|---|---|---|
| leader killed | 476-584 | 708 |
| leader paused | 536-588 | 714 |
| leader cut off | 545-635 | 1,033 |
| leader cannot send | 525-605 | 805 |
| leader cannot receive | 714-787 | 947 |
| leader sent SIGTERM (it hands over) | 30-33 | 46 |
| follower killed, paused or cut off | 28-34 | 46 |
| the return of any of these | | 47 |
| two killed and restarted, from the restart | 528-547 | 792 |
| all killed and restarted, from the restart | 777-913 | 959 |
| all paused for 3 s, from the end | 27-34 | 47 |
| all cut for 5 s, from the end | 324-644 | 644 |
| all cut for 3.5 s, from the end | 413-478 | 716 |

**A cut outlasted itself.** At `e81cc60` the last two rows were 1,977-2,123 and 3,270-3,516: the
group waited for TCP's next retransmission, 6.5 s after the cut began. The one after comes at about
13 s, past the lease. We had lowered etcd's read timeout and assumed that it worked. Its log showed
that no stream ever timed out: etcd 3.7.4 puts the timeouts in `http.Transport.Dial` and also sets
`DialContext`, which wins. There is no setting for this, so `6e15818` replaces the transport through
a private field. Capping the backoff with `TCP_RTO_MAX_MS` would be cleaner, but needs Linux 6.15.

`e81cc60` also took 4,172 ms once in 30 when the leader could not receive. We suspect a stream still
backing off from the fault before, but did not prove it. At `38ec2b1` the worst of 160 more, on a
heavily loaded 32-core Xeon, was 1,276 ms.

## Checkpoints, memory and disk

The follower after the leader takes a snapshot when the log since the last is as large as that was
(16 MiB at least), and writes it through Raft in 256 KiB chunks, half of the time. So etcd's
database is all that a replica needs, and there is no second way to fetch state. etcd's quota is off.

| load, at `e8784e3` | Append p50 | p99 | worst | leader's peak memory | peak disk |
|---|---|---|---|---|---|
| idle (about 3% of a core) | | | | 14-16 MiB | 17 MiB |
| 10 KiB entries, 1 MiB state | 5-6 ms | 22-24 ms | 60 ms | 39-41 MiB | 55 MiB |
| 100 KiB entries, 100 MiB state | 6-7 ms | 33-38 ms | 188 ms | 444-469 MiB | 1.0-1.1 GiB |

Those runs took 35 and 40 s. Runs of 150 and 130 s on the Xeon (`38ec2b1`) peaked at 59 and 965 MiB
of disk, and 45 and 234 MiB of memory. With etcd's own purge of the WAL every 30 s (`e81cc60`) the
disk peaked at 95-103 MiB and 1.4-1.8 GiB. One follower served about 10,000 barriers a second to 32
callers, over the test's HTTP.

## Bugs found

- We use a watch only as a doorbell, and read by revision. etcd rings just before the revision can
  be read, so now and then the last Append of a burst waited out its timeout (`a1dbf04`).
- `accept-loss` stayed behind on a survivor that never restarted, and would have approved the next
  loss too. It now goes when a leader is elected.

The tests can fail. Starting on the replica's own disk fails the old-disk and torn-WAL tests, and a
barrier that does not ask the leader fails `TestOutages` with about 200 stale reads. Not tested:
loss of unsynced writes on all three at once, and damage that appears while etcd is running.
