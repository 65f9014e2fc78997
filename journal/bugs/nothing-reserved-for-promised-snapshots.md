# A store that fell behind cost snapshots, neighbours and all creates

**Found by** a model that tested snapshots. Scripts: `store_outage_loses_exit_snapshots`, `pending_snapshots_lose_a_neighbour`, `store_outage_stops_all_creates_after_exit_snapshots`.

**How it showed.** 5 of 8 accepted jobs lost their snapshots. A neighbour's read failed with 859 MiB free. At 1,024 pending, a job with no image got 429.

**Cause.** Admission ignored the backlog, and a snapshot at exit gave up at the first lack of room. Pending layers counted towards the cache's limit. A job kept its slot while it waited for a place among the pending.

**Fix.** A backlog refuses creates that ask for a snapshot. A promised one always has a place, takes its scratch disk's room, and waits. Reads keep a share of the cache. A pending snapshot also keeps its ancestors' unstored layers. [The account](../one-account-for-the-disk.md) has the design.

**Tests.** `TestASmallDiskUnderChurnLosesNothingWhileTheStoreIsDownAndRecovers`, `TestPendingSnapshotsLeaveRoomForANeighboursReads`.

**Cost.** Such creates get 429 sooner.
