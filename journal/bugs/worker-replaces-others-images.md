# A worker could replace any snapshot or built image

**Found by** a model that reviewed the design. It had no script.

**How it would show.** With a worker's certificate, an attacker shortens the time of a snapshot's or a tag's record, and then stores another image under its name.

**Cause.** `KeepImage` took any root from any worker, and let its time be changed.

**Fix.** It takes only a snapshot of the collector's own cell, asks the ledger whose sandbox that is, and never changes a record that exists.

**Test.** `TestCredentials`, in "a worker cannot speak for another".

**Cost.** With credentials, collectors must [know the workers](ledger-outage-loses-a-snapshot.md), so they need ledgers of this version.
