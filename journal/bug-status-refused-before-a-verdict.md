# A sound ledger refused a status just before its verdict

**How it showed.** Seed 327 of the simulation's `TestPromisesHoldWhenAPanelIsCutOff`, at `b7eda95`, and `status_is_refused_just_before_a_verdict`.
A worker is cut off, gets one publish through, and is cut off again. Its statuses were then refused from about 10 s later until the verdict. A scheduler's `Get` waited for that.

**Cause.** A publish renews in full if its worker has lately heard the ledger's clock (`sinceHeard`). But a status was overdue by the age of the publish that it echoes, which can be seconds older.

**Mend.** An answer to `Clock` also has the clock of the replica's last entry, and publishes carry that back. A status is overdue 14.7 s after the later of that entry and the echoed publish. `stale` still goes by the echo.

**Why not the reading itself.** A replica's clock runs on while nothing commits, and a restart takes it back. A worker that had been unable to publish for 15 s [could read `running` again](bug-held-publish-reads-running.md).
So a status is still refused if the log was not moving when the worker heard the clock, as when the ledger had no quorum or all its workers were cut off. The ledger then cannot know.

**What failed.** At first any publish counted. Seed 214 of `TestPromisesHold`, at `122a166`, then read `running` after 15.5 s, since a ledger that had stalled committed such a publish 9 s late.
Now it counts only if it is applied within 10 s of the one that it echoes (`TestAPublishThatIsCommittedAfterItsWorkersFenceDoesNotSayRunningLate`).

**Test.** `TestAWorkerThatGetsOnePublishThroughHasAStatusUntilItsVerdict` has a log that moves and one that does not, and seed 327 passed with this mend alone. The known test had to give the new field too.

**Cost.** A field in each of two messages. Such a worker's sandboxes read `running` and `stale` for those seconds, though its lease may have run out, as any silent worker's do before their verdict.
