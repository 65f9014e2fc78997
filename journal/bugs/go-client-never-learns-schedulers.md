# A busy Go client never learned of other schedulers

**Found by** a model that tested faults under load. Scripts: `go_client_never_learns_schedulers`.

**How it showed.** After 20 s of jobs it knew one scheduler, and failed when that was killed.

**Cause.** A create's reply was taken for an empty list of schedulers, which put the next question off.

**Fix.** Only a ping's reply counts.

**Tests.** `TestAClientThatOnlyCreatesAsksForTheOtherSchedulers`.

**Cost.** One ping for each client.
