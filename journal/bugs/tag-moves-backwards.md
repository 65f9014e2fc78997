# A second collector moved a tag backwards

**How it showed.** In a registry's outage a tag went back to its old image, and the store was overwritten with that (`second_collector_moves_tag_backwards`).

**Cause.** A collector preferred its memory, of any age, to the store, and wrote that back. A scheduler took any answer.

**Mend.** Each image carries the time at which the registry confirmed it. Collectors, the store and schedulers keep the later one, and a scheduler tells a collector what it has.
A new time is always after the last one known, so clocks that differ cannot stop a tag from moving.

**Test.** `TestASecondCollectorDoesNotMoveATagBackwards`, `TestATagMayBePushedBack` and `TestATagDoesNotGoBackwardsAndOutlivesItsCollectors`.

**Cost.** One more small read of the store for each check.

**Attacked by a non-author.** A scheduler forgot its image as soon as the tag had moved on, and so could not tell it to a second collector. Now it keeps it until a later one is ready, or the name is withdrawn (`TestTheLastImageIsRememberedUntilItIsWithdrawn`).
What that left was [mended later](outage-gives-new-scheduler-old-image.md).
