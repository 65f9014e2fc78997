# An evicted `RUN` was run again with the same request

**Found by** a model that reviewed the design.

**How it showed.** By reading, and then in a test with a fake cluster: a step that writes over 1 GiB on workers that are short of disk was evicted four times, and the build ended as lost.

**Cause.** The builder took an eviction for any loss.

**Fix.** After an eviction the step reserves its whole disk. If no worker could hold that, or none has room for 5 s, it asks for half, and so on. A later build that passes the evicted try does the same, so they still share one sandbox.

**What failed.** At first it waited for the room, so a build on one small, busy worker was refused where it used to pass. A model that read the fix found that.

**Tests.** `TestAnEvictedRunReservesAsMuchDiskAsAWorkerCan` and `TestAnEvictedRunMakesDoWithTheRoomThatIsFree`.

**Cost.** One status call for each lost try. The next try may wait 20 s for room, and builds that find different room each run the step.
