# Witnesses never caught up on slow links, or with a large map

**How it showed.** `slow_links_stop_witnesses_catching_up` and `slow_ledger_links_never_settle_a_panel`: new witnesses never settled while the links were slow. `full_map_is_never_copied`: one that needed over 30 s for the map was replaced, for ever.

**Cause.** Each try dialled afresh, and was given up after 2 s of silence. The ledger gave a seat 30 s, whatever its progress.

**Mend.** Connections to sources outlast a try. A stream has 2.4 s to begin and 12 s for each later chunk, and the time for a ledger to begin doubles when none has. A witness keeps its seat while its try gets further than any before it.

**Test.** `TestACopyOutlastsTheSlowestLinkButNotASilentSource`, `TestACatchUpThatOnlyRepeatsItselfMakesNoProgress`, `TestAWitnessKeepsItsSeatWhileItsCopyMakesProgress`. `full_map_is_never_copied` has no collector, so its cell now gets no ID; a copy with one added was run instead. A ledger that served without a collector would again [found an empty cell](empty-ledger-founds-a-cell.md) on missing disks.

A non-author looked again for a way to let it run unchanged, and found none that is as safe. It demands that witnesses vote on new keys before any collector has been heard.
A cell whose ledger disks are missing, whose collectors are late and whose workers are new looks just the same, and would run the keys in its store again.
With a collector added and nothing else changed it passes: the copy of 1,000,000 keys takes 40 s, and the witness keeps its seat.

**Cost.** A source that falls silent in mid-copy costs 12 s, and not 2. A copy is no quicker than it was.
