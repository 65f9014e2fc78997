# Lists got 503 while a cell was added

**Found by** [the independent check](../independent-check-11.md#the-breaks). A script that lists a run during `cell add` then showed it in 2 runs of 3.

**How it showed.** With no fault, a list got 503 just after `cell add` had changed the map. If the new cell's only worker died just then, that lasted until one joined.

**Cause.** A scheduler refused any call on a run during which it heard of the new cell. And that cell refused reads until a worker had joined, which shows that its disks are not merely missing.

**Fix.** The scheduler repeats the call itself, with the same key. That goes for lists, feeds, pauses and kills. A replica of an added cell that saw it founded needs no worker:
it has no old disk, and `cell add` has already waited for one to ask. The script then passed 6 runs of 6.

**Test.** `TestACallOnARunGoesOnToACellThatIsAddedUnderIt`, `TestACellThatHasJustBeenAddedAnswersBeforeAWorkerHasJoined`.

**Cost.** Such a call waits for a second or two, until every other cell has logged the new one. If one of those fails just then, or all the new replicas restart before a worker has joined, it still gets 503.
