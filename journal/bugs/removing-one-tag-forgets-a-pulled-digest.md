# Removing a tag forgot a digest that had been pulled by itself

**Found by** a model that tested snapshots: `removing_one_tag_forgets_a_pulled_digest`.

**How it showed.** Two tags and their digest were pulled, and one tag was removed. With the registry down, a create by the digest got 429.

**Cause.** A tag's pull also records its digest, and its removal deleted that record whoever else had written it.

**Fix.** Each name through which a digest is pulled leaves a small record of its own. A removal takes the digest only with the last of those.
Removing only the name that was given would be simpler, but would leave a removed image listed, and its layers stored, for a week.

**Test.** `TestRemovingATagLeavesADigestThatWasPulledByItself`.

**Cost.** One more record for each name, and one more read at each check of it. A name that an earlier version pulled is protected from its next use.
A missing record no longer costs a write to see whether the store is up, since the guard shows that.
