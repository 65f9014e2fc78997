# Made-up names emptied a scheduler's memory of snapshots

**Found by** a model that reviewed the design. It had no script.

**How it would show.** With the store down, forks that were working are refused once 16,384 other names have been asked for.

**Cause.** A full cache was thrown away whole.

**Fix.** It drops the names that are not stored, and then at most a quarter of the rest. It costs nothing.

**Test.** `TestMadeUpNamesDisplaceNoStoredSnapshot`.
