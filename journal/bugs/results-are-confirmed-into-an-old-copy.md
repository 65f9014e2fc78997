# Collectors confirmed results into an old copy of the store

**Found by** a model that tested the operator's tools: `results_are_confirmed_into_an_old_copy`.

**How it showed.** An old copy was mounted in the store's place for a few seconds. Reads said that it "may be an old copy", and ten new results were confirmed into it. With the right store back, none could be read.

**Cause.** A copy has the cell's ID, and only reads of segments looked for more.

**Fix.** The ledger names one recent object of each folder, in its answers to announcements and commits (`collector/oldcopy.go`). For `cell-N` it is the mark of the latest segment.
`images` is copied apart from that, so each change to a snapshot or a tag is followed by a stamp, which is committed like a segment. A folder that lacks its object counts as down until an operator empties `id-`.
Collectors still read the receipt and the founding marks of such a store, since it may be the ledger that is old. A new life forgets the stamp, which may have been swept since the ledger's backup.

**Tests.** `collector/oldcopy_test.go` and `test/images/oldcopy_test.go`.

**Cost.** One read of a byte beside each write of a segment, and beside each check of the folder of images. A change to a snapshot or tag waits for four more round trips to the store and a commit, which concurrent changes share, or for 2 s if the ledger is down.
A store that is restored from a backup, or that loses its newest mark, now stops results until an operator consents.

**What it does not see.** A copy that lacks nothing that the ledger knows of passes, as the last copy of a move must. So does one that lacks only a change whose collector died before its stamp was committed, until the next change.

**Not built.** Accepting any later stamp would survive a ledger's restore, but one stamp that strayed into a copy would make it pass for ever.
Checking the stamps of every cell whose `id-` is in the store would stop a cell for good once another had moved out and left its folder behind.
