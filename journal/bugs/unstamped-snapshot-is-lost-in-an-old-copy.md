# An old copy passes if it lacks only what the ledger has not heard of (open)

**Found by** a model that checked a record of clients' requests. Its script is `unstamped_snapshot_is_lost_in_an_old_copy`.

**How it showed.** A snapshot read `stored` while its collector was cut off from the ledger. The store was then an old copy for 4 s. The snapshot read `lost` and then `stored`, and a fork still got 410.

**Cause.** `awaitStamp` confirms a change after 2 s, though the ledger lacks its stamp. The scheduler's cache for forks then keeps the loss.

**Not fixed.** No fix was tried. To wait for the commit would keep snapshots pending while the ledger is down, and [their workers' leases end meanwhile](ledger-outage-loses-a-snapshot.md). A collector could at least remember its own stamp.

**Test.** `TestBugAnOldCopyPassesUntilTheLedgerHasTheStamp`, which is expected to fail.
