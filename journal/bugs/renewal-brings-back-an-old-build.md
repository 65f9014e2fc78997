# Renewing a built tag could bring its old image back

**Found by** a model that reviewed the design. It had no script.

**How it would show.** A look-up of a day-old tag meets its move or removal at another collector, and the tag then has its old image.

**Cause.** A look-up kept a tag for another week by writing its record again, and a lock ordered that only within one collector.

**Fix.** The last use is in a record of its own, which has no image. Only a build writes a tag's record.

**Test.** `TestALookUpThatRenewsATagUndoesNoChangeToIt`.

**Cost.** One more round trip in the look-up of a step that is over a day old.
