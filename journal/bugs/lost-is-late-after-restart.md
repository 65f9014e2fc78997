# A restart of the ledger made `lost` late

**How it showed.** `lost_is_late_after_ledger_restart` and `lost_is_late_after_short_ledger_outage`: 18.8 s, where the promise is 15. They now take 10.3 and 11.4 s.

**Cause.** A worker's silence was kept only in memory, so each restart counted it afresh.

**Mend.** Once a worker has been silent for 2 s, that is logged every second. A replica counts on from the log. It is a lower bound, so no verdict comes early.
Entries that hold nothing else do not end a pause of the log, or a cut of all the workers would make each look quiet.

**Test.** `TestRestartsDoNotPutOffAVerdictNorBringItForward`, and `TestASilenceThatARenewalHasEndedCountsForNothing`.

**Cost.** About eight small commands for each silent worker. Time for which the whole ledger was down is still not counted, and reads get 503 for it.

**Attacked** by a non-author, with late and repeated silences, partial renewals and restarts in [a test of all orders](full-publish-drops-a-sandbox.md). No verdict came before the fence.
