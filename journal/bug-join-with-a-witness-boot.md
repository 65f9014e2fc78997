# A join with a witness's boot erased a cell's keys

**How it showed.** `worker_with_others_boots_erases_keys`. An intruder joined with the witnesses' boots, and said that they had drained and handed their keys over.

**Cause.** A seat was known by its boot alone, which every worker is told.

**Mend.** A seat is a name and a boot, in the ledger and in the worker. No two seats share a boot. A map is given up only when every seat of the closing panel has handed it over.
Such a join is not refused, since an intruder could then keep a fenced witness from joining again.

**Test.** `TestAWorkerWithAWitnesssBootDoesNotHoldItsSeat`, `TestTheMapIsGivenUpOnlyWhenEveryWitnessHasHandedItOver`, and an attack in `internal/lab/hostile`.

**Cost.** When a whole cell drains, a witness that stays up and cannot hand over holds the other two until `--drain-timeout`.
