# A cell whose ledger and store were both missing read as empty

**How it showed.** `missing_ledger_and_store_read_as_empty`: one volume was not mounted, and feeds answered 200 with no results until an old worker was heard. One new worker ended even that doubt.
By reading, so did one collector with an empty store that was heard first, and running witnesses then forgot their keys.

**Cause.** Such a cell looks like a first start, and served as one. It heeded signs of an earlier cell only until its first join.

**Mend.** In `ledger/identity.go`:

- A cell that no worker has joined answers no status, list, feed or audit. A true first start loses nothing by that, since it has no sandbox.
- A cell stops while it hears more workers of another cell than it has had of its own. Those that share a certificate count once. Until it has a result, as many are enough,
  and so is a collector that finds another founding's cell ID in its store. So one misplaced or hostile machine cannot stop a cell that is in use.
- For one retention, a new cell tells witnesses that an ID which it never gave out is pending, and not expired.

**Test.** `TestACellThatNoWorkerHasJoinedSaysNothingOfItsHistory`, both `TestANewCellDoesNotServeWhile...`, `TestANewCellLetsNoWitnessForgetAnEarlierCellsKeyEarly`
and `TestACollectorOnAnEarlierCellsStoreNamesThatCellAndVouchesForNothing`.

The first attempt counted a cell's own workers as strangers if they came while a replica was replaying its log, so a restart gave 503 for 10 s.
*everything-at-once* showed that (`TestAWorkerThatComesWhileTheLogIsReplayedIsNoStranger`).

**Cost.** Lists and empty pages get 503 until every cell has had a worker. A first start waits while as many machines with old worker directories are running as new ones.

**A non-author tried** three workers of another cell against a cell in use that had one. Its reads got 503 until 10 s after they were stopped. Its leases were renewed, and none of its 10 sandboxes was lost.
A scheduler that already knew the cell still accepted a create. `swarmbox up` refuses more cells than workers, and with three cells its lists and feeds answered once it said ready.

## Still open

`only_new_workers_on_missing_ledger_and_store`: the old workers are away, and a new one joins. Every node that runs then has an empty disk and the same flags as at the first start,
so no rule can serve the one and refuse the other. Old cursors get 400, and nothing is overwritten.

| what else could tell them apart | why not |
|---|---|
| A flag or a consent for a first start | A first start must need no extra step. A flag that a tool adds stays in the unit or the StatefulSet, and so is there for the missing mount too. |
| A mark on the machine, outside the ledger's directory | A new pod or machine lacks it, and it would refuse a cluster that was deleted on purpose and made again. |
| Stopping for any one old worker | One machine with a leftover directory, or one hostile worker, could then stop any cell. |
