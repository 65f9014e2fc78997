# Collectors cache layers, and workers read through each other

**The problem.** Labs have about three sandboxes for each image, so most starts are cold. Each file that a program read was one request to the store, and waited for the last.
With a store that answers in 20 to 30 ms, importing numpy, pandas, scipy and pytest took 38 s, and the rollouts' first command 57 s, with no load at all.
The store's load grew with the fleet: 2,097 reads for one worker, and 58,618 for 29. [The rollouts on three workers](rollouts-gates.md) read each part 97 times.

## The options

These were prototyped on 77872e88, on five shared cores. The first figure is for the real image, and the second for the generated one.

| option | first answer | |
|---|---|---|
| As it was | 38 s; 57 s | |
| Read 896 KiB around each miss | 16 s, real | The rollouts' reads are random, so it does nothing for those. |
| Recorded start-up sets alone | 29 s, generated | A launch has none yet, and half of its reads are its own. |
| Workers fetch whole layers | | 3.6 GB a worker is 11 s of its link. Not built. |
| Collectors keep the parts that are read | 6.7 s; 15 s | Each of 179 parts is still one wait for the store. |
| **The same, and a miss reads the rest** | 3.4 s; 2.6 s | 93 and 179 reads, however many workers. |
| Go on asking a peer that lacked a chunk, by itself | 15.5 s to 3.8 s, for a second worker | It does nothing in a launch, where all lack the same. Kept. |

## What was built

**One sparse file of slots, with a checksum for each 4 KiB** (`images/partcache`). We first meant to check each chunk against the layer's index as it is sent. That needs every index in memory,
860 MB for the rollouts' 512 images, and an index that has been evicted costs milliseconds for one read. Checking at the fill alone misses the disk's own damage, and chunks straddle parts.
So the collector checks its disk, and the worker checks SHA-256 as before. A worker that gets wrong bytes asks again `from_store`, which drops a cached part that differs. That covers a part that was cached while the store had it damaged.
A file for each part would have left up to 64 GiB behind a killed collector that had no `--dir`. One file can have no name.

**Homes are in the image's cell.** Homes over the whole cluster would give each collector a connection from each of 30,000 workers, and fail where cells have different stores. Homes in each worker's cell would put every image on every cell.
With the image's cell, a rare layer is on two collectors, and a base of many images is in many cells. Only collectors know zones: the copy is on the first in the hash's order that is in another zone, which is the first that workers find when that zone is lost.
Collectors do not read from each other on a miss. The worker's own list of sources already reaches the copy.

**A part that was used within a minute is not evicted.** With plain LRU, a launch that is larger than the cache would read 4 MiB, and then the rest of a layer, for each 16 KiB. Now the excess is read by ranges, as before. Reads that nobody waits for are refused then.

**A new image needs no store.** If the store does not answer, the conversion goes only to the homes. The name's record already checked that its layers are in the store, and had them converted again if not. It now first copies them from the homes.
So nothing is pinned, and there is no second queue of uploads. If the homes lose them too, they are converted again, as after damage.

**Relays** (`library/relays.go`).

| option | copies that collectors send to N workers | |
|---|---|---|
| Peers that send only what they have | about N | In a launch, all lack the same chunks. |
| One tree for a layer, in order of arrival | its roots | Inner workers send several layers, and leaves nothing. A tracker that restarts can make a cycle. On paper. |
| The lowest hash among k random peers | N / (k + 1) | Still linear. On paper. |
| **Pastry's routing, towards each part's hash** | **1** | No cycle, whatever each worker knows. Each part has its own tree. |

In the model of `relays_test.go`, a read takes at most 3 hops among 32 workers, 4 among 1,000 and 5 among 3,000, the collector included. The busiest worker sends 5.4, 3.1 and 3.0 times what it reads.
A relay costs CPU and a round trip for chunks that nobody else wants, so fewer than four workers do without.

## Measured

The store answered in 20 to 30 ms, and links were loopback. The real image is Debian with numpy, pandas, scipy and pytest: 198 MB in 48 parts. The generated one is the rollouts': 746 MB in 179 parts, of which a sandbox reads 2,000 files.

| | the store's reads of layers | sent by collectors | fetched by workers |
|---|---|---|---|
| one worker, pulled | 0 | 70 MB real; 38 MB generated | the same |
| one worker, empty collectors | 48; 179 | the same | the same |
| 8 workers at once, real | 0 | 81 MB | 565 MB |
| 16 workers at once, generated | 0 | 251 MB | 800 MB, of which about 200 for each other |
| 8 workers read 64 MiB, empty collectors, 11 runs | 18, for 18 parts | 1.1 to 1.4 copies | 8 copies |

Those bytes are from before the windows below. The counts met their aim, and **the times have not been shown to**: 3 s and 4 s, or 5 s with empty collectors.
The machine was shared, and often had over a quarter of its time stolen. On four of its cores, the least disturbed runs took 5.6 s real and 5.9 s generated, and 7.9 s and 6.7 s with empty collectors.

### What stands in the way

The bytes take 0.2 s and 0.1 s of a link of 325 MB/s. A profile of the generated command found the cores 77% idle, and the rest mostly in wake-ups.
Each file is two reads in a row, of its inode and of its data, through a loop device and FUSE. A miss adds a pipe, the worker, a call and the collector: about a dozen wake-ups in all, which on this virtual machine cost 1 to 2 ms.
The control is `whole_image`, with no miss at all. Its commands still took 4.7 and 5.8 s real, and 2.3 s generated, beside load. So on this machine most of the real image's time is not fetching.

**Windows** (`cache/around.go`). A miss takes as long as a link needs for about a MiB, so after 32 misses a layer also fetches the MiB around each, without waiting for it.
That would swamp the links in a launch of many images. So it happens only while at most four layers are missing on the worker, and rests after a window that was slow.

| by itself, in turns, at a load average of 60 to 160 | without | with |
|---|---|---|
| real: calls to collectors; bytes | 1,707; 70 MB | 403; 115 MB |
| real: seconds | 9.7, 8.9, 9.0 | 7.0, 15.3, 6.1 |
| generated: calls, windows included; bytes | 2,088; 38 MB | 1,981; 644 MB |
| generated: seconds | 10.0, 6.0, 6.4 | 4.9, 7.1, 4.8 |
| empty collectors, real; generated | | 7.5; 16.5 |

Other work had most of the same cores in the runs of 15.3, 7.1 and 16.5 s. For random reads the gain is small beside seventeen times the bytes, so **that case needs a quiet machine and real links** before it is believed.
What is left is the read of each inode, which dense inodes would share among 64 files at the cost of [their numbers](checked-reads.md), and the loop device's thread.

[Later changes](cold-launch.md) narrowed the windows. A launch of 2,048 sandboxes in 512 images has not been run. On paper its collectors send about 20 GB, so it needs eight links of 325 MB/s to finish in 8 s.

### What a tester found

A model that tested this froze a collector's disk, with the store well. Creates in a cold image were refused for as long as that lasted, since each load waited for its own write.
A disk that has finished no call for 5 s now counts as full, or as empty if its reads hang. It also saw that a call with a layer's hash and a wrong size could spoil that layer's parts, so the size is now in their keys.

## Storing snapshots

One collector, the same store. A snapshot's state is asked for too, which these counts include. Four shared cores, so trust the counts.

| | before | after |
|---|---|---|
| one small snapshot | 68 requests; 1.18 s | 53; 0.95 s |
| 16 small ones at once | 1,020; 2.2 s | 686; 1.6 s |
| 16 of 64 MiB, in 272 parts | 1,956; 10.6 s, of which 4.4 to take them | 1,137; 6.8 s, of which 3.3 |

- **Checks of the store are shared** (`collector/sharedcheck.go`). Each write is still followed by a read of the cell's ID that began after it. But those begin at most every 10 ms, so a collector reads that one object at most 100 times a second for its writes.
  With the next, that took the reads of IDs, stamps and records for the large ones from 750 to 325. A bound on the checks in flight would have let a few hung ones hold up all the rest. Results' checks are as they were.
- A root is read in the same look as its layers: 4 fewer reads of the root, and their checks, for each snapshot.
- A layer of which the store has neither end is written without reading each part first: 251 fewer reads for the large ones.
- 48 parts are written at once, and not 16. A part now has as long as it keeps moving, or a slow store would have finished none within 30 s.

### Fewer looks

A small snapshot still took three looks at its layers, each of two reads a layer and four checks: the dry run, the upload and the root. These are from the collector's own calls, with an S3 server in the test's memory that answers in 25 ms:

| | before | after |
|---|---|---|
| a small snapshot, over an image of 2 layers | 52 requests; 0.68 s | 32; 0.52 s |
| over one of 20, in a directory | 122, of which 12 read the cell's ID | 48, and 1 |
| 16 small ones at once | 483; 0.83 s | 274; 0.61 s |
| 6 of 64 MiB | 398 and 411; 219 and 228 MB/s | 310 and 300; 245 and 253 MB/s |
| one of 256 MiB | 209; 133 MB/s | 180; 131 MB/s |

- **A layer's doom is read once for each hold** (`library/holds.go`). A sweep that dooms it later must see that hold. The dry run skips layers that have been seen stored, and the upload needs no look. The root's look still reads every layer's end, so nothing is confirmed on a memory.
- **The latest stamp stands for the cell's ID.** Its writer read the ID between writing it and reading it back, so a store that has it is the cell's. Each stamp still reads the ID, so no snapshot is confirmed without that, and so does each deletion.
- A root's two copies are written at once, and a stamp's two checks are made at once.

What is left is 18 round trips in a row. A hold, a doom, an end, a part, two roots, a stamp and the ends of the layers must be written or read, and the rest are checks that concurrent snapshots share.
For large ones, MD5 takes 1.4 CPU-s a GB (Amazon's takes CRC-32C instead), SHA-256 1.2 and the spool 1.3. Pooled buffers and checking on four threads gained nothing that could be measured: 124 and 220 MB/s.
One snapshot is received, checked and written in turn, since its index comes last. Sending that first would need no spool, and on paper takes 256 MiB from 2.0 s to 1.2. It was not built: 250 MB/s is already near a link's 325.

## Placing by base: no change

[An order for each arc](image-placement.md#an-order-for-each-arc) later mended the waste that this found.

[Four images of a base](image-placement.md#images-of-one-base) already share a point on the ring. We tried putting each base's points side by side, 1/256 of the ring apart, which on a small fleet is one arc and on a large one is many.
In the model of `ring_test.go`, with 70 slots a worker and the mean of three seeds, these are the copies of images / of bases / the busiest worker's sandboxes:

| workers, bases, images, sandboxes | a point each | **four to a point** | side by side | one for a base |
|---|---|---|---|---|
| 32, 56, 512, 2,048 | 3,910 / 1,571 / 70 | 3,994 / 1,278 / 70 | 4,339 / 1,018 / 70 | 4,375 / 1,007 / 70 |
| 64, 56, 512, 2,048 | 1,608 / 1,237 / 70 | 1,786 / 747 / 70 | 2,141 / 582 / 70 | 2,228 / 590 / 70 |
| 32, 1, 64, 256 | 126 / 27 / 30 | 138 / 15 / 39 | 291 / 9 / 70 | 327 / 7 / 70 |
| 1,000, 56, 512, 2,048 | 998 / 991 / 16 | 998 / 333 / 26 | 1,003 / 333 / 34 | 1,018 / 121 / 43 |

It saves a fifth of the copies of bases, and herds when there is one base. So it was not built. The first row shows a larger waste: on a fleet that the launch nearly fills, arcs widen until each image is mounted about eight times, for four sandboxes.

## Reads that wait: not mended

A collector's reads that wait for the store hold up none of what it has cached. But on a worker, 128 waiting reads still fill an image's loop device, and a reader with `O_DIRECT` still cannot die.
Both now need the store to be down and no collector to have the part.

| option | |
|---|---|
| EROFS straight on the FUSE file, with no loop device (Linux 6.12) | It has no queue to fill. But we tried it on an ordinary file, and **`open` with `O_DIRECT` gives `EINVAL`**, through an overlay too. A program would fail in health, and be scored, to spare a stall in a double outage. |
| A deeper queue | `hw_queue_depth` is a parameter of the host's loop module, and is read-only once that is loaded. |
| Several loop devices for an image | It only moves the threshold, and each mount pays for them. |
| Fail the reads of sandboxes that have ended | The server cannot tell whose a read is. A live sandbox with asynchronous direct reads has no thread that waits, and would get `EIO`. |
| Free the slot of a sandbox that cannot die | Its users, cgroups, network and scratch disk are the slot's, and are still in use. |
| Fail waiting reads once no live sandbox has a thread in a wait | A thread between its request and its sleep, or one with asynchronous reads, would get `EIO` and be scored. It risks a verdict to spare a stall. |

A block device whose queue the server sizes, such as ublk, would mend the first.
