# The digest that a pull had printed needed the registry

**How it showed.** A create that named it got 429 while the registry was down (`pulled_digest_needs_registry`).

**Cause.** Only the name as it was asked for had a record, and a digest could hash to another cell.

**Mend.** A tag is also recorded as `REPOSITORY@DIGEST`, under the same credentials. The cell is chosen by the repository.

**Test.** `TestAPulledDigestNeedsNoRegistry` and `TestSpellingsOfANameAreOneName`.

**Cost.** One more record for each image. All the tags of one repository are converted by one cell's collectors.

**Attacked by a non-author.** Read for a way to a private image without its credentials, and none was found.
