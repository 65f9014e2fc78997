# A witness could not read a long list of keys, or a silent scan

**How it showed.** A review suspected both, and the tests showed them. Neither was run on real processes, since each needs a cell of full size.

- With credentials, a witness could never read over 8.4 million logged keys. The ledger forgets none until a witness has, so the fast path stayed closed for good.
- A scan for published keys sent nothing while it found none. On a busy ledger that can outlast the 12 s for which a witness waits, at every try.

**Cause.** The list was charged at 8 bytes a key, to a worker's share of 64 MiB. And only bindings were sent.

**Mend.** A list is charged at most 16 MiB. A step of a scan that finds nothing sends an empty chunk, which the witness counts as progress.

**Test.** `TestAWorkerCanReadMoreLoggedKeysThanItsShareOfMemoryHolds` and `TestALongScanForPublishedKeysIsNotSilentWhileItFindsNone`. Each failed without its mend.

**Cost.** A hostile worker can hold three copies of the list, however long that is. Each is a small part of what the keys themselves take.
