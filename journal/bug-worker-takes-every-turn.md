# One worker's certificate took every turn, and shipped past its share

**How it showed.** `worker_takes_every_turn` and `worker_ships_past_its_share`.

**Cause.** A collector gave each name a place in line, and a machine's certificate has names without end. A commit reaches the ledger under the collector's certificate, which has no share of the log.

**Mend.** A certificate may wait for, or hold unused, two turns of a collector's eight. Each collector holds it to the share that a ledger replica does, for the exits that it ships (`collector/shares.go`).

**Test.** `TestOneCertificateCannotTakeEveryTurn` and `TestOneCertificateCannotShipPastItsShare`.

**Cost.** With credentials, one machine can ship about 7,000 results a second through each collector, and fewer if they have long labels.
