# One account for a worker's disk

**The problem.** Six writers each measured the free room and stopped at a line of their own. The cache had the lowest, so layers that nobody used outranked creates, snapshots and live sandboxes.
An idle worker refused every create after 27 jobs, and another lost 8 of 20 snapshots with no fault. With the store down, 5 of 8 accepted jobs lost theirs.

**The choice.** `internal/diskspace` has one table of floors, and one `Take`, which evicts unused layers before it refuses. The balance is `statfs`, and not a counter, since other workers and programs share the disk.
Each cache also evicts by itself below a high floor, for the other workers on its disk. That alone left a large request refused for good while its room was spread over several caches. So a worker notes each refused request in shared memory, and they all evict for it.

## A snapshot at exit

| option | why not |
|---|---|
| Reserve its layer at the create | It halves the jobs that fit, though most write little. A request of over half the disk could never run. |
| Keep the scratch disk and try again | If scratch disks fill the worker's disk, every snapshot waits for room that only another could free. |
| Keep room for the largest layer | It ends that deadlock, but also refuses a request of over half the disk. |

None of these was built. Instead the layer is made straight from the scratch disk, with no copy between. Near the floor it punches holes in what it has read and trims the scratch disk, after each 8 MiB.
So it needs no room but its own: a test stores 140 MiB from a scratch disk of 160 on a disk of 320. Its files are gone as it reads, so it cannot start again, and each write waits in place instead.
A sandbox keeps its slot for the first 2 s of this, which slows creates to the pace of snapshots.

## The backlog

Pending layers do not count towards the cache's limit, or they would empty layers in use just when the store cannot refill them. They have a limit of their own: as much again, and half of the room that is left.
Beyond it a worker refuses only snapshots, and creates that ask for one.

## What it cost

- A worker's layers can take twice `--image-cache-mib` while the store is behind, and more for snapshots that were already promised.
- Below 12 GiB free, a layer is cached for only a minute after its last use.
- A trimmed scratch disk is not used again.
- A drain waits for a snapshot that waits for room.

The spool takes nothing from the account. It has what the lowest floor leaves, which nothing allocates for it.
