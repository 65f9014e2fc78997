# Breaking images, private roots and stored results

A non-author read these changes and ran variants of their tests.

## What broke

Each is mended, with a test that failed before.

| what happened | cause | mend |
|---|---|---|
| A read of an image gave `EIO` while the worker still took its killed server for sound, so a program could be blamed. | The worker waited for the server's pipe to close, which comes later than the first failed read. | It reads the exit code in `/proc/PID/stat`, which the kernel sets with the kill. That is one more read for each create and verdict in an image. |
| After the host replaced a FIFO or socket deep in a named root, a berth's later sandboxes all got the old one. | A kept view checked only its overlays' own times. | It also checks its binds, and the directories above each mount. |
| An entry at the top of a named root stayed empty after it had been away for a moment. | A view that lacked it was kept. | Only a whole view is kept. |
| Six sandboxes that opened files in a loop made 96 short neighbours take 19 s, where they take under 1 s. | Each verdict read the whole queue of opens, in turn. | Verdicts that wait together share one read. The same work takes 4 to 5 s. |

## What held

| | |
|---|---|
| The worker and its server of images both stopped, during reads | Processes were gone after 7.7 s, and read `lost` after 11.3 s. The next sandbox ran. |
| The server stopped, and then the worker killed | Processes were gone at once, and the server after 6.7 s more. No loop device was left. |
| Inode numbers in an image | All 6,282 differ as doubles. A file's and a directory's survive a copy up. |
| A cache and a store of 0.4.0, with an image | The image is converted again, the old copy is evicted, and the old key finds its sandbox. |
| A program that tries to be `lost` in a writable root | FIFOs, future times, renames, a path 3,000 deep and unnamed files did not do it. It cannot take a lease. |
| Two SeaweedFS servers behind a balancer that sent 3%, 15% and 50% of requests astray | All 990 results were stored in the right one. |
| Then errors (400, 403, 404 for the bucket, 500, 503) for a changing 40% of segments | Plain HTTP and the command line got each result once, and none as lost. |

Tombstones, ballast, `ListRuns`, realms and the SDK's unreadable results were only read.

## Left

- **Floods.** A read of a full queue takes 0.2 to 0.8 s, so a verdict beside a flood waits about a second. A queue for each berth would end that, at one descriptor each.
- **A gap that begins to expire is given up whole**, by reading, though its later results may still be kept. The reader gets 410, so nothing is missed silently.
- **The inode numbers of a writable root.** Both ways to do without empty layers choose the lower filesystem's numbers, and a host's cannot be chosen. With `xino`, overlayfs puts a layer's number in the top bits,
  and that falls below 2^53 only with thousands of layers, where 500 are allowed. [The other options](private-roots.md) each need more than a small change.
