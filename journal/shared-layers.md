# An image is a list of shared layers, composed on the worker and read on demand

**The problem.** A lab has an image for every few sandboxes, of 4 to 12 GB, and reads under an eighth of each. Each was converted, stored and copied whole:
5 MiB on a known base cost 445 MiB on every worker. With 20,000 tags of one repository, two collectors did all the work.

**The roofline.** Python's start reads about 10 MB as stored, indexes included: 0.08 s at 125 MB/s. The whole image of 1.1 GB is 333 MiB as stored: 2.8 s.

## Figures

`scripts/compare-images` made these. The base is Debian with Python, Go, LLVM and GCC: 1.1 GB in 38,000 entries. Every byte crosses one loopback of 125 MB/s, with no added latency, and the store is a directory.
Times are of the whole command line. **The machine was shared, and its load ran from 10 to over 100**, so trust the bytes before the seconds. They need repeating on a quiet one, three times each.

| each run | before (`02700c34`) | now | Podman 4.3.1, with runc |
|---|---|---|---|
| the base is converted, once for a cluster | 22.4 s | 5.8, 5.8, 4.6 s | |
| Python on a cold worker | 12.4 s | **0.54, 0.58, 0.52 s** | 16.4, 14.4 s |
| the same, with no start-up set | 13.8 s | 0.68, 0.62, 0.63 s | |
| bytes moved for that | 1,156 MB | 11 MB | 335 MB |
| the worker's disk then; once it has all | 1,099 MiB | 11; 333 MiB | 1,096 MiB |
| 5 MiB on that base, from the registry to Python's answer | 29.5 s | **0.63, 0.54, 0.52 s** | 0.53, 0.47 s |
| what that adds to the worker; to the store | 1,104; 290 MiB | 5.0; 5.1 MiB | 5.0 MiB |
| a first read of 438 MB that are on the worker | 0.91 s | 0.75, 0.80, 0.72 s | 0.44, 0.28 s |
| a second | 0.11 s | 0.09, 0.11, 0.12 s | 0.49, 0.36 s |
| a first listing of all | 8.5 s | 2.0, 2.9 s | 0.88, 0.67 s |
| Python in each of 50 new images, in turn | | 27.5, 27.8, 23.2 s | 22.5, 22.5 s |

Small chunks compress worse: the base takes 333 MiB in the store, where it took 285. Podman's default runtime, crun, refused this machine's hybrid cgroups.

Python that hashed 54 MiB in 2,000 random source files left 29 MiB on a cold worker, with itself and the indexes. Those files compress better than 2.5 times.
Composing 30,000 files takes 64 ms with one layer on top, and 61 ms with 100 (`BenchmarkCompose30000Files`).
Pinning a digest takes 8.2 to 8.5 µs among 100 names, and 9.0 to 9.3 among 100,000 (`BenchmarkPin`). A whole cluster has not been run with so many.

## One filesystem for each image, or one for each layer

| | one EROFS for each image, over shared chunks (**built**) | one EROFS for each layer, and a read-only overlay for each image |
|---|---|---|
| page cache after Python has started in 50 images of one base | 963 MiB | **18 MiB** |
| a cold listing, for each file | 70 µs (240 to 330 before the change below) | 55 µs, from a plain loop device with no checks |
| owners | an idmapped mount | needs an idmapped mount of an overlay |
| 100 snapshots deep | as one layer | a lookup visits up to 100 layers |
| hard links across layers, a layer that writes through a lower link | exact | cannot be expressed in a layer that is converted alone |

The second was built only by hand, with `mkfs.erofs`, `mount` and `chroot`, so no start was timed in it. It wins on memory by far. It lost on the last three rows.
We guessed that no kernel can idmap an overlay. Linux 7.3 can; but older sources lack `FS_ALLOW_IDMAP` there, and we promise 5.19.
The first's cost is 19 MiB for each image, which the kernel can reclaim. `CONFIG_EROFS_FS_PAGE_CACHE_SHARE` may remove it, and was off in this kernel.

## Decisions

- **Nothing is stored for an image but its list of layers.** The worker makes the tables. Storing them would cost megabytes for each image, and a snapshot would have to upload them.
- **A chunk never spans two files.** Rollouts read files of 25 KB at random. By arithmetic, fixed chunks of 128 KiB fetch six times what is read.
- **A layer's file is the same in the store, on the wire and on the disk**, and hashes are of the compressed bytes. A peer only copies, and the disk takes a third as much. The cost is a decompression at a file's first read in each image.
- **No map of what is present is kept on the disk.** A hole fails its hash, as damage does, and a fetch mends both. So nothing can be out of step after a crash.
- **A start never waits for the store.** It has a deadline of 18 s, so a long outage would lose it. The worker reads the tables of users, and what `exec` reads of the program, before it accepts the create. That costs one refusal for each new program, until the image is whole.
- **The start-up set belongs to a layer**, so a new image on a known base has one. It is the chunks in two of the last three reports, which drops each rollout's own random reads.
- **Inodes are read ahead of a walk.** Each is a block of its own, to keep their numbers apart. Listing 38,000 files took 9.1, 12.7 and 11.1 s, and with this change alone 2.5, 2.7 and 2.8. What is left is context switches: giving the server 12 threads in place of 4 changed nothing.
- **A layer is shared within a registry, and stored once across registries.** Otherwise a manifest that names a private layer's digest would get it.
- **Collection has no transactions.** A sweep writes a doom and then reads the holds; whoever takes up a layer writes a hold and then reads the doom. A test runs the one before every call of the other.
  We dropped a time of last use in each layer's record, since a directory's rewrite is not atomic, and a home cell for each layer, since a hot base would then have two collectors.

## Mistakes

- **The worker kept the clock of waits.** A paused worker is itself a reason to wait, and saw nothing of it. The server now keeps the clock, in shared memory. A late extension then hid that the timeout had been cut short; both are in one test.
  Its first version used busybox's `cat`, which waited for the paused worker before it read anything, probably in the broker of `sendfile`. That timeout is still scored.
- Composing had no bound on time, and it now runs on workers. Entries that each follow 40 long links cost 80,000 steps. Steps are now counted.
- The first comparison gave the old build 50 images, which would have taken 70 GB.

## What is left

- A random read costs a round trip to the store. With 20 ms to S3 and no peer, 1,000 small files take 20 s. No such link was tried.
- A loop device has 128 requests. If that many wait for the store, the image's other sandboxes on that worker wait too, and a start among them can be lost.
- Workers of one host share no cache.
