# A write to stdin that a loss cut short got 409

**How it showed.** The independent check found it, in its plan *agents*. A write was waiting on a full pipe when its worker fenced, and was told that the command had ended.

**Cause.** Every failed write was put down to the command.

**Mend.** A failed write is a conflict only while its sandbox is sound. If the fence has begun, or the init has gone, it gets what any other call gets.

**Test.** `TestAWriteThatALossCutsShortSaysLost`, for a fence and for an init that the host kills.

**Cost.** None.

**Later.** That test failed once on a busy machine, with `unavailable`. A call waited 2 s to hear why its helper had gone, and a fence can kill programs 1.3 s before their inits.
Once the fence has begun a call waits up to 10 s. `TestACallWaitsForAFenceThatIsSlowToKill` fails without that.
