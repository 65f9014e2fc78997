# Hosts whose pace swings are shared unfairly (open)

**Who found it.** The model that wrote shares, in [one run on busy cores](../shares.md#what-went-wrong), where a heavy tenant got 82% of its due. The independent check had been fitted to that, and asked for 80%. It asks for 90% again.

**How it shows.** In the model of `shares_test.go`, hosts start 2,000 a second, but only 500 in one second of every few. Two equal tenants offer 10,000 and 1,500.

**Cause.** The gates let through 8% more than the fleet has lately started, so they follow each dip down. Once refusals stop they open altogether, and the flood takes the recovery.
And the 8% that is refused is mostly the smaller tenant's, since the flood takes each of its turns first.

**Tried,** in the model only. Each cell has the smaller tenant's part of its due in its worst 5 s, and all starts a second, with six schedulers.

| | no dips | a dip every 2 s | every 3 s | every 5 s |
|---|---|---|---|---|
| as it is | 0.91, 1,955 | 0.88, 532 | 0.72, 787 | 0.83, 1,215 |
| A: go by the most of the last 3 s, and open gradually for 5 s | 0.90, 1,956 | 0.76, 697 | 0.85, 999 | 0.87, 1,565 |
| B: cut a tenant by up to 6% for the others' refusals | 0.97, 1,913 | 0.86, 515 | 0.70, 782 | 0.82, 1,186 |
| A and B | 0.96, 1,926 | 0.84, 623 | 0.86, 911 | 0.92, 1,529 |
| A, and B with no bound | 0.97, 1,918 | 0.92, 563 | 0.90, 785 | 0.95, 1,448 |

None was kept. Only the last met 90%, and with it a tenant whose creates all fail cut another to 5 starts a second. A would also hold tenants back for 5 s from room that has come free.
A likelier mend is for a host to divide its own starts, since only it knows its pace at once.

**Test.** `swinging_hosts_are_shared_unfairly`, which is expected to fail.
