# A program made its own snapshot read as lost

**Found by** a model that tested snapshots. Scripts: `program_makes_its_own_snapshot_lost`.

**How it showed.** After one `truncate` to nearly 16 TiB, the grader got 410 and not 400.

**Cause.** Any failure to mount the new image counted as the worker's.

**Fix.** The server marks errors that come from the tree itself, and those are 400. Other failures of a mount are tried again for a snapshot at exit.

**Tests.** `TestFilesThatMakeNoImageAreTheProgramsFault`.

**Cost.** None.
