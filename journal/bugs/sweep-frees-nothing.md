# The sweep of layers freed nothing in three ordinary cases

**Found by** a model that reviewed the design. The sweep takes hours, so nobody had run it against faults. It now runs on a simulated clock.

**How it showed.** No layer was ever freed if collectors restarted every few hours, if the store was full, or if one object kept giving errors. The store that results need would fill.

**Causes.** The three hours of grace were counted in one collector's memory. A sweep wrote before it deleted. And it stopped at its first error.

**Fix.**

- Each sweep leaves its findings in the store, and any collector goes on from them. Findings that are over three hours old are dropped, since an outage may have kept workers from renewing their holds.
- A ballast of 256 KiB makes room for the marks that precede deletions. That alone would have lost data: a full store refuses holds too, so they lapsed under live sandboxes. So no layer's grace begins while it is full. The first form of this fix [lost data](sweep-deletes-live-layers.md).
- A failed deletion stops no other. A record that gives I/O errors is passed over if its other copy is sound, if it is a hold whose name shows that it has lapsed, or if it keeps only a registry's layers.
  Otherwise no layer is freed, and the log names the object.

**Tests.** `library/sweeper_test.go`.

**Cost.** Each collector reads one object every ten minutes, and a sweep writes the ballast and its findings.
A store that stays full for days frees no layer that was in use in the six hours before it filled, until 512 KiB have come free.
