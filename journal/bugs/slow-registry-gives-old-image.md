# A slow registry made a tag give the image from before a push

**How it showed.** With 0.7 s for each answer, a pull, `swarmbox run` and a create 31 s after a push all got the old image (`slow_registry_gives_old_image`).

**Cause.** A collector waited 0.5 s for its check, and then answered with what it had, however old. A scheduler kept its answer until it heard of another.

**Mend.** A check is good for 29 s from its start, and each answer says how much of that is left. After that the collector and the scheduler say "not ready" until a check has ended.
A check that has failed counts too, so runs go on in an outage. A pull starts a check of its own, unless the last has only just ended or was made for another pull that is waiting.

**Test.** `TestASlowRegistryDoesNotGiveTheOldImage` and `TestAnImageIsNotUsedLongAfterItsRegistryWasAsked`.

**Cost.** A tag in use is checked every 10 s, and not 15. The first creates of a tag that has been idle for 30 s get 429 until the registry answers, or for 10 s if it is silent. `PrepareImageResponse` has a new field.

**Attacked by a non-author.** A pull that came during another's conversion got that image, though the tag had been pushed again. Now a conversion of over a second is followed by one more check (`TestAPullSeesAPushThatCameDuringAConversion`).
What that left was [mended later](pull-takes-an-earlier-pulls-answer.md).
