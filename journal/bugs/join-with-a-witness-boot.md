# A join with a witness's boot erased a cell's keys

**How it showed.** `worker_with_others_boots_erases_keys`. An intruder joined with the witnesses' boots, and said that they had drained and handed their keys over.

**Cause.** A seat was known by its boot alone, which every worker is told.

**Mend.** A seat is a name and a boot, in the ledger and in the worker. No two seats share a boot. A map is given up only when every seat of the closing panel has handed it over.
Such a join is not refused, since an intruder could then keep a fenced witness from joining again.

**Test.** `TestAWorkerWithAWitnesssBootDoesNotHoldItsSeat`, `TestTheMapIsGivenUpOnlyWhenEveryWitnessHasHandedItOver`, and an attack in `internal/lab/hostile`.

**Cost.** When a whole cell drains, a witness that stays up and cannot hand over holds the other two until `--drain-timeout`.

**A non-author** found one more place that went by the boot alone. After a repair, a new witness skipped an honest worker's earlier map if it had read one from an intruder with the same boot, and so forgot
keys that were never published. It now goes by the name too (`TestAWorkerWithAnothersBootDoesNotStandInForItsEarlierMap`).
An intruder could also keep every list at 503 after a repair, by always having more news. That now ends after 3 minutes (`TestAWorkerThatAlwaysHasMoreNewsDoesNotStopListsForEver`).

It could also [shorten a new life's wait](worker-shortens-new-lifes-wait.md) for the last witnesses.
