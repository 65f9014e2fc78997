# A snapshot that was stored during a cut read lost in an old copy

**Found by** a model that tested the core, with `unstamped_snapshot_is_lost_in_an_old_copy`, in two runs of two.

**How it showed.** A snapshot read `stored` while its collector was cut off from the ledger. The store was then an old copy for 4 s. The snapshot read `lost` and then `stored`, and a fork still got 410.

**Cause.** A change waited 2 s for [its stamp](results-are-confirmed-into-an-old-copy.md), and was then confirmed whatever had become of that. Only the ledger remembered stamps.
Each new try also wrote a new stamp, so the one that was committed in the end could be in the old copy.

**Fix** (`collector/stamps.go`).
- A snapshot is confirmed only once the store has its stamp, and its record has been read back after that.
- A collector remembers its own stamp, refuses a store that lacks it, and goes on committing that same one.
- The worker is told the stamp, and gives it with its word that the snapshot is stored. So another collector, or one that has restarted, refuses the old copy too.

**Not built.** To confirm only after the commit would close the gap, but [snapshots must be stored while the ledger is down](ledger-outage-loses-a-snapshot.md).
Collectors could pass stamps to each other, but a store is usually swapped by restarting them all.
The scheduler still keeps a loss that it has seen. If a later answer could replace that, a worker's stale word would revive a deleted snapshot.

**Tests.** `collector/stamps_test.go`.

**Cost.** Three fields between nodes, and one more round trip to the store for each snapshot. On a slow store it also waits for all of its stamp's four, and not only for 2 s.

**Left** (`old_copy_passes_once_its_stamp_is_forgotten`). No node can refuse the copy once all that knew the stamp are gone. No worker knows a tag's stamp.
A collector that has not heard of the stamp can also commit a later one from the old copy. A worker's then counts for only 5 minutes, since outdated stamps are swept.
