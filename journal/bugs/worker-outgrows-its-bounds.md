# Four things that a hostile worker could do without bound

**How it showed.** `worker_kinds_fill_scheduler`, and three by reading.

| cause | mend | test |
|---|---|---|
| A scheduler kept every kind of worker that it had seen. | It keeps 256 absent kinds for each certificate, so that none pushes out another's. | `TestOneCertificateCannotFillTheViewWithKindsOrPushOthersOut` |
| A worker could claim another's host, or one with the same hash, and be silent, so that schedulers avoided that host. | A scheduler knows a host by its certificate and its name. | `TestAWorkerCannotGetAnothersHostDistrusted` |
| Bare renewals were outside any share of the log. | A certificate may send each replica 8,192 publishes a second. | `TestBareRenewalsHaveAShareOfTheirOwn` |
| One entry expired all of a feed that had never been filed. | An entry drops 65,536 items, and the leader proposes more. | `TestOneEntryExpiresOnlySoMuchOfAFeedThatWasNeverFiled` |

**Cost.** A digest names each joining worker's certificate. Workers of one host that have separate certificates no longer share a scheduler's distrust.
The ledger still seats witnesses by the hosts that they claim. A false one gains nothing there that `preferred_witness` does not give.

**Attacked by a non-author.** Only by reading, which found nothing.
