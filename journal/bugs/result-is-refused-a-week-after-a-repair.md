# A result is refused a week after a repair that had no notes (open)

**Found by** a model that listed the documents' conditions. `result_is_refused_a_week_after_a_repair` shows it, and is expected to fail.

**How it shows.** A ledger's disks and the store's notes are both lost, and a worker comes back over 7 days later. Its results go to `spool-refused`, and reach no feed.

**Cause.** A new life takes an unknown incarnation's results only during its recovery, which ends after 7 days.

**Considered, and not built.** A join could make a [tombstone](../tombstones.md) for the unknown incarnation that it names. But one that was shipped whole and then forgotten looks the same, so an old copy of a worker's disk would put results in their feeds twice.
To tell them apart, a ledger would have to keep every incarnation of every earlier life for good. A worker that had been taken over could also use earlier lives' IDs with no limit of time.

**Even that would not do.** An incarnation whose segments had expired before the repair is named only in the notes. Without them, an old copy of its disk looks just like a worker that has shipped nothing.
One must be refused and the other taken, so no fix exists that keeps each result in its feed once.
