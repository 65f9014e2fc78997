# A slow store hid deep snapshots, and kept deleted ones running

**Found by** models that tested snapshots and the operator's tools. Scripts: `slow_store_never_gets_a_snapshot`, `deep_snapshot_cannot_be_found_in_s3`, `deleted_snapshot_never_stops_in_s3`, `deleted_snapshot_keeps_running`.

**How it showed.** At 40 to 60 ms a request, a deleted snapshot went on running, and one of 100 layers got 503. A pull revived a deleted one.

**Cause.** A look-up took twenty round trips in a row within a fixed deadline. A pull was answered from memory.

**Fix.** A look-up takes six, and the store confirms a pull.

**Tests.** `test/images/slowstore_test.go`, at 100 and 500 ms a request.

**Cost.** A pull of a snapshot needs the store.
