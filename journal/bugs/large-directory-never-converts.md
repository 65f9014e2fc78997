# An image with one large directory got 429 for ever

**How it showed.** 250,000 files in one directory gave "a chunk follows a short one" (`large_directory_never_converts`).

**Cause.** A buffered writer passes a large write straight through, and the failure was called an outage.

**Mend.** The writer of chunks has its own buffer. Only the errors of the store and of the temporary file are outages.

**Test.** `TestAnImageIsStoredWhateverTheSizesOfItsWrites`.

**Cost.** None.

**Attacked by a non-author.** Only by reading, which found nothing.
