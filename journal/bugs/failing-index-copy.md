# One failing copy of an index hid the other

**How it showed.** `failing_index_copy_blocks_feed`: with one bit flipped in the first copy, a feed gave none of 20 intact results.

**Cause.** Both copies shared one deadline, and were always tried in the same order. A first copy that hung used it all.

**Mend.** The scheduler asks for the next copy after a second. A copy that keeps failing [counts as damaged](failing-object-stops-its-feed.md), so two of them give the 410 with its cursor.

**Test.** `TestACopyOfAnIndexThatHangsDoesNotHideTheOther`.

**Cost.** One more read when a copy is slow.
