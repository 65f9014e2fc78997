# The load generator and the fault rig

Figures are from a shared 32-core machine at a load average of 50 to 130, with simulated sandboxes
unless they say otherwise. They show direction, and are not results to quote.

## When the client gives up on a scheduler

**Problem.** A paused scheduler keeps its connections open, so nothing fails, and the p99 to accepted
must still stay within 200 ms.

| option | one of two schedulers paused for 4 s of 6, at 1,000 creates/s (commit 9fe3397) |
|---|---|
| Wait for the call's timeout | p99 3,970 ms; worst second 0.51 |
| Send again elsewhere after a fixed 100 ms | Not built. It doubles the load just when the whole cluster is slow, so it would measure itself. |
| **After 30 ms, ask that scheduler something trivial; fail over if it says nothing in 70 ms** | p99 83 and 49 ms in two runs; 118 and 103 ms in the second of the pause |

The first row is the same code with the probe's delay set to an hour. With four such clusters at once
and a load average of 250, every variant had a p99 of 5 to 17 s: a starved machine hides the difference.

**Wrong guess:** that telling silence from slowness was enough to keep the client from making things
worse. At 30,000 creates/s on a starved machine (f2deca3), the cluster fell over after 9 s and took 40 s
to recover, while the client sent every unknown create again at least once every 6 s. Failovers now have a
budget (e5e2509). How much of that collapse was the client's doing was not measured.

The probe was first `GetFleet`, which walks all 30,000 workers. It is now an empty `GetBatch`.

## What the generator costs

It keeps no state for each sandbox: a key's request is a function of the seed and its number, and is
drawn again for a retry. The only table is a ring of recent IDs, without pointers. With the observer and
the history it took about 24 us of CPU for each sandbox with 2 KB results (8ee7232, 10,000/s, against
560 us in the cluster), and 42 us with 20 KB results (9fe3397, 9,700/s). The profile was flat, so
nothing was tuned. It has not been run at 100,000/s, because no cluster here has taken that.

## Shards share their runs

Giving each shard runs of its own would tell it exactly when it has read everything. But 16 shards would
turn 8 runs into 128, and there would be no hot run. So shards share the runs and deal out the feeds'
partitions, and stop when the cluster says it is idle and the feeds have been dry for 15 s. Taking the
cluster's word is safe here: stopping too soon can only fail the run.

## Faults on one machine

| fault | chosen | passed over |
|---|---|---|
| cuts, loss | A router namespace with one nftables table for each fault. | A bridge takes only 1,024 ports, and every host needs a neighbour entry for every other. |
| delay | Marked packets are routed to a tun device, and written back later. | Not every kernel has netem. A TCP proxy would acknowledge packets itself, and hide what a cut does. |
| power loss | ext4 on a loop device, shut down without flushing. A test shows that an unsynced file is lost and a synced one kept. | `kill -9` keeps the page cache. |
| slow disk | The filesystem is frozen and thawed in turn. | A blkio throttle differs between cgroup versions, and outlives a crash on its loop device. |
| clock jump | Not injected, and reported so. | Time namespaces do not cover the wall clock, and Go reads it without libc, so nothing can be preloaded. |

A disk comes back on a *new* loop device, mounted over the dead one. Any mount namespace that copied the
old mount keeps its dead superblock alive, and unmounting first would show the bare directory for a moment.

Nothing has a name that could outlive a crash, but for the mounts and the files. A shell that waits on a
pipe from the runner thaws, unmounts and removes those.

## What the first runs found

- A retry's reply said `accepted` after a read had said `exited`, whenever the ledger took over 100 ms
  (P6; in three of three fault runs at 2e705b2; fixed in 8ee7232).
- The collapse above: sandboxes started 6 s after being accepted, and leases were lost with no fault.
