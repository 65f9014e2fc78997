# A publish that was held up across a restart read `running` (S13)

**How it showed.** `held_publish_reads_running`. A fenced sandbox read `running` for up to 28 s.

**Cause.** A replica that had restarted took a worker's first publish to be at most 10 s old. Nothing bounds that.

**Mend.** The state's age is unknown until the worker has echoed a publish that the replica applied after it caught up. For its first 2.4 s, the replica sends such reads on to another.
A clock that says whether the other replicas restarted too was weighed and not built: it saves only that wait.

**Test.** `TestAPublishThatIsHeldUpAcrossARestartDoesNotSayRunning`.

**Cost.** After a restart of the whole ledger, reads wait for one more publish. On the slowest links, a replica that restarted alone can give 503 for up to 2 s.

`held_publish_reads_running` passes as it was written. For a while it could not set its cell up, since a state no longer offered its own founding as a chore.

A non-author read the mend for other orders and restarts, and found no fault.
