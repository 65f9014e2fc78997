# A dead collector hid why another refused

**Found by** a model that ran the tests of images. `TestNoCellGivesAnOldBuildFromAnOldCopyOfTheStore` failed in about one run of five.

**How it showed.** With one cell's collectors dead and the store an old copy, every look-up of a tag said `connection refused`, and never named the old copy.

**Cause.** A scheduler asks two collectors, those that failed longest ago, and gave the later error. They could settle into pairs of a live one and then a dead one.

**Fix.** A collector's own error outranks a failure to reach another (`names.Hedge`).

**Test.** `TestADeadCollectorDoesNotHideWhyAnotherRefuses`.

**Cost.** None.
