# An interrupted drain exited with 0

**Found by** a model that tested the operator's tools: `interrupted_drain_exits_with_0`.

**How it showed.** `fleet worker` got SIGINT during its drain and exited with 0, while a result's only copy was on its disk.

**Cause.** The wait for the workers returned no error when it was cut short.

**Fix.** It does now.

**Test.** `TestADrainThatIsInterruptedFails`.

**Cost.** None.
