# What the cluster could not run was blamed on the Dockerfile

**Found by** a model that reviewed the design.

**How it showed.** A build that no worker could hold, that was above its tenant's cap, or whose worker could not freeze a leftover process, raised `BuildFailed` with a line, and exited with 1. A trainer would drop the task as broken.

**Cause.** Every 400 within a step became that line's failure.

**Fix.** A 400 from a step's create, in which no line has a say, and the refusal to freeze, end the call as they are: `BadRequest`, or 125.

**What failed.** At first the command line still exited with 1, as a model that tested the fix found.

**Test.** `TestNoLineIsBlamedForWhatTheClusterCannotDo`, and `TestDockerfiles` on a cluster.

**Cost.** None.
