# A pull succeeded though its record was not written

**How it showed.** After a restart in an outage, the tag gave the image from before that pull (`unwritten_tag_gives_old_image`).

**Cause.** The errors of writing a record were dropped.

**Mend.** The collector tries the write again until it succeeds. A pull waits for that, and creates do not.

**Test.** `TestAPullWaitsForItsRecordAndCreatesDoNot`.

**Cost.** A pull or `swarmbox run` of a tag that has moved waits while the store is down.

**Attacked by a non-author.** Only by reading, which found nothing.
