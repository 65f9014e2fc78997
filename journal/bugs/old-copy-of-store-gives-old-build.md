# An old copy of the store gave a tag's old build

**Found by** a model that tested the operator's tools: `old_copy_of_store_gives_old_build`.

**How it showed.** A tag was built again between two copies of a store. On the first copy, a create in `build:TAG` ran the earlier image.

**Cause.** Nothing dated the folder of images.

**Fix.** [It has a stamp](results-are-confirmed-into-an-old-copy.md). At first only the cell that moved the tag was stamped. The scheduler then took that cell's refusal to another, which gave the old build. So a move or a removal now stamps every cell that is up.

**Test.** `TestNoCellGivesAnOldBuildFromAnOldCopyOfTheStore`.

**Cost.** A tagged build or a removal makes one call to each cell, and waits up to 2 s for one that is silent.
