# One worker's certificate took every turn, and shipped past its share

**How it showed.** `worker_takes_every_turn` and `worker_ships_past_its_share`.

**Cause.** A collector gave each name a place in line, and a machine's certificate has names without end. A commit reaches the ledger under the collector's certificate, which has no share of the log.

**Mend.** A certificate may wait for, or hold unused, 10 MiB of a collector's 32 MiB of turns. Each collector holds it to the share that a ledger replica does, for the exits that it ships (`collector/shares.go`).

**Test.** `TestOneCertificateCannotTakeEveryTurn` and `TestOneCertificateCannotShipPastItsShare`.

**Cost.** With credentials, one machine can ship about 7,000 results a second through each collector, and fewer if they have long labels.

**A non-author broke it.** The limit was two turns of any size. A machine's 400 workers, with small backlogs and a round trip of 1.9 s, then took over 9 minutes. It is now in bytes (`TestAMachinesManySmallBacklogsNeedNotTakeTurnsInPairs`).
