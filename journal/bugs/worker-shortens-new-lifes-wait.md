# A hostile worker shortened a new life's wait for the last witnesses

**How it showed.** `worker_shortens_new_lifes_wait`. After a repair, a worker said that it had been the only witness. The new life seated others after 10 s, while the real ones were cut off and still deciding keys.

**Cause.** Only workers told a new life who the last witnesses were, and a report with a later epoch replaced the others.

**Mend.** Notes name the panel, and an accepted loss also has its own log's (`state/lastpanel.go`). The wait is cut short only when the notes have been read and all of those witnesses are back.
Notes can be behind, so one of those witnesses must also report a panel, and every report that the notes do not cover adds to those who are awaited. No report replaces another.

**Test.** `state/lastpanel_test.go`.

**Cost.** One more small object for each change of witnesses. A repaired cell waits the whole 90 s if its notes take that long to read, or if all its last witnesses have restarted.
It also does if a witness of an earlier life that still has notes is gone for good.

**Not covered.** A worker that was a witness can lie as one, and any worker can offer a map of its own making. Both are `witness_that_lies_runs_keys_again`.

**A non-author** read it against notes that are behind, two collectors and a second repair, and found nothing.
