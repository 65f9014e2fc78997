# Two spellings of one name gave two images

**How it showed.** In an outage `task` ran an older image than `task:latest` (`two_spellings_give_two_images`).

**Cause.** Names were hashed and recorded as they were spelled.

**Mend.** The scheduler makes a name canonical before it looks it up or hashes it.

**Test.** `TestSpellingsOfANameAreOneName`.

**Cost.** A name is parsed at each create that has an image. A collector's errors give the full name.

**Attacked by a non-author.** Only by reading, which found nothing.
