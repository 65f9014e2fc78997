# A rebuild shortened the retention

**Found by** a model that tested the operator's tools: `rebuild_shortens_the_retention`.

**How it showed.** A cell kept results for an hour, and ignored its replicas' flags of 10 s. After a rebuild it took the flags, and deleted every result.

**Cause.** Notes lacked the result retention, and the other was read but not applied.

**Fix.** Notes have both, and are written whenever one changes. A new life takes the longest that it finds, and expires nothing until it has read the notes. Only notes that have both count, so an earlier version's log replays as it did.

**Test.** `TestARepairKeepsRetentionsThatAreLongerThanTheFlags`.

**Cost.** A repair soon after a retention was shortened brings the longer one back. Replicas log that their flags are ignored.
