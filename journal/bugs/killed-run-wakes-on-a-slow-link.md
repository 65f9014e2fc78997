# A paused run that was killed could wake on a slow link

**Found by** a model that tested the core, by reading. It was shown in a unit test, and not on a cluster.

**How it showed.** A worker has two publishes on their way. The second answer has a kill of a paused run, and leaves out another cancellation that was overtaken. The worker resumed the run, and killed it only a round trip later.

**Cause.** A worker drops the kills of such an answer, since it cannot tell which it has heard. It still took the answer's list of paused runs, from which the kill had removed the run.

**Fix.** An answer's pauses count only if the worker has heard all of its kills. The next answer has both.

**Test.** `TestAnAnswerWhoseKillsAreDroppedEndsNoPause`.

**Cost.** A pause or a resume in such an answer takes one more round trip.
