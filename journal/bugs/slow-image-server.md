# A grader timed out while the server of images was slow

**Found** in a fleet's run of the rollouts, as ten false timeouts. A model reproduced it by stopping a worker's server for 50 ms in every 52: all 12 programs that needed about 1.3 s ran out of their 3, and were scored.

**Cause.** Only a read that waited for a fetch was a stall. A device that finished 100 requests a second counted as sound, which for a grader of 10,000 files is 100 s.

**Fix.** While a sandbox has a thread waiting in the kernel, the time for which its image's device is busy, beyond 0.2 ms a request and 256 MiB a second, extends its timeouts. All 12 then completed. With stops of 0.4 and 4 s, all 24 had been `lost`, and now complete.
The kernel does not say whose read is slow, so this starves nothing: a program's own timers can still fire, and it is then scored.

**Test.** `TestOnlyTheLatenessOfAnImagesServerIsExcused`. **Cost.** One read of the device's statistics at a look that finds a sandbox waiting.
