# A build returned before its tag had moved back

**Found by** a model that tested builds against BuildKit. Scripts: `sdk_tag_moved_back_gives_the_other_image`.

**How it showed.** After an interrupted move from A to B, a build of A returned at once, and a create ran in B.

**Cause.** The root that says a tag has settled still said A.

**Fix.** That root is dropped before each move.

**Tests.** `TestEveryBuildWaitsForATagThatIsMoving`.

**Cost.** One more call for each move.
