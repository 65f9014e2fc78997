# `List` said `running` long after the fence

**How it showed.** `list_says_running_long_after_fence`, after a restart of the ledger. The independent check also saw it as a paused ledger woke.

**Cause.** Only `Get` refused a state that was overdue.

**Mend.** `List` makes the same check, whatever state it is asked for. The scheduler asks again for 4 s, and then gives 503.

**Test.** `TestAListDoesNotSayRunningOfASandboxThatMayHaveBeenFenced`, after a pause and after a restart.

**Cost.** Once a ledger has been away, a run with a sandbox on a silent worker cannot be listed until the verdict. That is up to 10 s.

A non-author read the mend for other orders and restarts, and found no fault.
