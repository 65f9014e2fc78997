# A cold read wakes fewer threads, and begins at the open

**The problem.** With [layers on collectors' disks](collectors-cache-layers.md), one cold worker still took 5 to 6 s to its first answer, where 3 s (the rollouts' first command) and 4 s (importing numpy, pandas, scipy and pytest) were wanted.
On three real workers the rollouts' launch took 28.8 s at the p99, against 10.

`scripts/cold-start` times the first two, and `rollouts -cold` any launch. All times here are from four cores of a virtual machine that others kept at a load of 30 to 60, with TLS, loopback links and a store that answers in 20 to 30 ms.
The same build's time varied by half from minute to minute, so builds ran in turns.

## Where one file's time went

A trace of the scheduler showed two round trips for each of the command's 2,000 files.

| | median | of which |
|---|---|---|
| its inode: loop device, FUSE and back | 240 µs | four wake-ups of 30 to 100 µs, since each is an interrupt to an idle virtual core |
| its data, if the worker has it | 370 µs | |
| its data, on a miss | 1,050 µs | about 170 in the worker before the call, 170 in the collector, and 130 in the worker after it |

No function had over a tenth of the server's or the worker's CPU. We had expected hashing and zstd, which together were a sixth of the server's.

## What each change gained

| by itself, for the first command | before | after |
|---|---|---|
| **A window only around a miss that is near one of the last four.** Bytes; the worker's and collectors' CPU-s | 646 MB; 5.3 to 6.2 | 83 MB; 2.5 |
| the same, seconds | 7.1, 4.0 | 4.5 |
| no window at all, seconds (38 MB) | | 6.6, 4.7 |
| **A calm monitor in the server,** and answers read by Go's poller. Its context switches; CPU-s | 40,000; 1.58 | 13,500; 0.98 |
| the same, seconds | 3.88, 3.52, 3.62 | 3.84, 3.32, 3.53 |
| **A fetch begins when the file's inode is read** (`server/opens.go`), seconds | 3.57, 4.21, 4.50 | **2.56, 2.80, 3.00** |

- Windows fetched nearly all of an image for random reads, which on a link of 325 MB/s is 2 s. The imports keep theirs: about 410 waits, where windows for every miss gave 310 and none gave 1,673. Letting one near miss buy four windows gave 330, but 177 MB for the random reads.
- Two thirds of the server's context switches were Go's monitor thread, which polls every 20 µs while any thread is in a system call. It is needed to take a place in `GOMAXPROCS` back from a thread that waits, so the server keeps fewer threads waiting for requests than it has places.
- A guess that is right also spares the server a round trip to the worker: in a launch of 48 sandboxes that read 24,000 files, 4,250 reads waited. Guesses are paid for by reads that follow, so a listing fetches at most four chunks.

**The imports** took 4.53, 4.43 and 5.68 s before all this, and 3.84, 6.31, 11.45 and 4.20 s after it. The machine's load doubled during the two slow ones, so these show no gain, and no loss can be told from them.
In the run of 4.20 s, Python itself ran for 2.41 s, the create took 0.36, and 2,100 reads took 1.34, of which 455 waited for a fetch. So most of what is left is not the platform's, and the rest is mostly the loop device and FUSE.

The server's monitor first had the roles' slack of 5 ms, with which those figures were taken. By reading, that would let only four reads wait for a slow disk at once, so it has 0.4 ms.

## The result

`scripts/cold-start -against` the build before these changes, in turns, at a load of about 60:

| seconds | before | after | wanted |
|---|---|---|---|
| the first command | 5.03, 4.45, 4.54 | 5.01, 3.70, 3.31 | 3 |
| the imports | 4.42, 4.26, 4.56 | 4.32, 4.32, 4.28 | 4 |
| the first command, with collectors that have lost their disks | | 5.35, 4.69, 4.34 | 5 |

So neither bound has been shown to hold, and no quiet machine has been timed.
A collector whose parts are damaged while its index is whole gave 10.1 to 10.7 s. It takes each part for present until that is read, so it reads none ahead.

## What stands in the way of a launch

A launch is bound by the workers' CPU. 64 sandboxes on 8 cores may each use 1.25 CPU-s if they are to answer in 10 s. On the three real workers, before these changes, each used 2.1.
A profile of 48 sandboxes in 12 images on one worker, after them, gave these costs for each file:

| | µs |
|---|---|
| the kernel, in the sandbox: overlay, EROFS, and waking the loop device's thread (90) | about 220 |
| the server: two FUSE requests, SHA-256 and zstd | 200 |
| the worker: one call, SHA-256 and a write | about 130 |

That is 1.1 CPU-s for 2,000 files, beside two starts of Python and 0.2 to 0.3 CPU-s for each mount of 70,000 files. **So 10 s is out of this design's reach on such cores, and on paper it takes about 15 s.** The full launch has not been run.

**Three real workers gained nothing from these changes:** 31.5 s at the p99, after 28.8. The profiled worker's cores were idle for a quarter to a third of the launch and had up to a fifth stolen, and a tenth of the collectors' machine was busy at first.
So something there also queues, and it has not been found. The suspects are the round trip to the collectors, which was not measured, and the worker's few threads, which its writes to layers block.

| what could close it | why it was not built |
|---|---|
| EROFS straight on the FUSE file: no loop device's thread, and no limit of 128 reads | `open` with `O_DIRECT` fails there. The meter also excuses a slow server by the loop device's statistics, so verdicts would need another source. It needs Linux 6.12. |
| Inodes side by side, so that one read has 64 | Their numbers would collide [in JavaScript](checked-reads.md). |
| One call for many sandboxes' misses | It saves only a part of the worker's share. It would matter on a network that is bound by packets, and one of the three workers may have been: it had the fewest sandboxes and idle cores, and was the last. |

## Workers serve each other

24 workers with two sandboxes each, in one image of 152 MB, on one machine: they fetched 1,241 and 1,516 MB in two runs, and collectors sent 208 and 204 MB of that.
