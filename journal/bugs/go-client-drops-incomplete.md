# The Go client's list of runs looked whole when it was not

**Who found it.** A model that tested faults, by reading.

**How it showed.** With over 100,000 idle runs in a cell, `ListRuns` and `swarmbox ls` left some out without saying so.

**Cause.** The client joined the pages, and did not copy `incomplete`.

**Fix.** It copies it, and the command prints a note.

**Tests.** `TestACallerCanTellThatAListIsStale`.

**Cost.** None.
