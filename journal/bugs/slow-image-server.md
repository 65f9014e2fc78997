# A grader timed out while the server of images was slow

**Found** in a fleet's run of the rollouts, as ten false timeouts. A model reproduced it by stopping a worker's server for 50 ms in every 52: all 12 programs that needed about 1.3 s ran out of their 3, and were scored.

**Cause.** Only a read that waited for a fetch was a stall. A device that finished 100 requests a second counted as sound, which for a grader of 10,000 files is 100 s.

**Fix.** While a sandbox has a thread waiting in the kernel, the time for which its image's device is busy, beyond 0.2 ms a request and 256 MiB a second, extends its timeouts. All 12 then completed. With stops of 0.4 and 4 s, all 24 had been `lost`, and now complete.
The kernel does not say whose read is slow, so at first this starved nothing: a program's own timers could still fire, and it was then scored.

**Test.** `TestOnlyTheLatenessOfAnImagesServerIsExcused`. **Cost.** One read of the device's statistics at a look that finds a sandbox waiting.

## Own timers

We first suspected a slow store too. It was not at fault: a wait for a fetch already starved, in 6 of 6 runs with 20 or 200 ms a request. Only the worker's own server was missed.

The question was how late a read must be to starve. Too low a bound lets a program starve itself with `O_DIRECT`, which reaches the server however warm the image is.
Each bound ran on a real cluster, on 4 cores of a machine whose load average was 15 to 200. The program is `timeout 2 cat` of 2,000 files that the worker has, which takes 0.7 s.
The table counts failures that were `starved`.

| | before | 0.2 ms a read | **2 ms** | 10 ms |
|---|---|---|---|---|
| The server is stopped for 400 ms in 402 | 0 of 3 | 3 of 3 | 6 of 6 | 3 of 3 |
| For 50 in 52 | 0 of 3 | 3 of 3 | 5 of 6 | 0 of 3 |
| For 10 in 12 | 0 of 3 | 3 of 3 | 0 of 6 | 0 of 3 |
| Side by side: it reads those files from a sound server, and exits with 1 | 0 of 8 | 0 of 8 | 0 of 8 | 0 of 8 |
| Side by side: 4 s of direct reads of 64 KiB | 0 of 8 | 0 of 8 | 0 of 8 | 0 of 8 |
| Side by side: the same of 4 MiB | 2 of 8 | 3 of 8 | 2 of 8 | 2 of 8 |
| In turn, beside 16 busy loops: it reads the files, and exits with 1 | 0 of 3 | 0 of 3 | 2 of 6 | 2 of 3 |

The last row follows the machine's load and not the bound, we think: the loosest bound was starved most, and ran when the load was highest. That was not traced.

**We chose 2 ms a read and 40 ms a MiB.** 0.2 ms mends more, and these runs showed no clear harm from it. But direct readers of a sound server had up to 2.3 s of their 4 s counted as stalls before any change,
which at that bound would probably starve them. And a cloud's disk alone takes about 1 ms, so ordinary graders would be starved there. Neither was measured further. So the third row **is still open**.

A fetch's time is taken off first, or a cold start would count twice. As we recall the kernel's source, older ones count a whole tick as busy for a lone read, so the sum of the reads' own times caps that figure. No such kernel was tried.

**Tests.** `TestOnlyAServerThatIsFarTooSlowStallsItsReaders`, `TestAServerOfImagesThatStandsStillStarvesItsReader`. **Cost.** One more read of statistics at each start in an image, and at each look. The full rollouts have not been run with it.
