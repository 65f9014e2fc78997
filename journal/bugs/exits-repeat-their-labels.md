# Exits repeated their labels, and made statuses late

**How it showed.** `big_publish_is_late_on_slow_link`, and the plan *slow-links*: on links of a second each way, 400 exits with long labels kept later statuses up to 9.4 s behind. They said `stale`.

**Cause.** Each step of a sandbox carried its key, run and labels, so those exits were 300 KB. TCP takes five round trips over that on an idle connection, and other news waited behind it.

**Mend.** Once the ledger has acknowledged a step of a sandbox, the next has only its number and state. About 500 exits then fit a small publish, which takes one trip.
The ledger ignores such a step if it has no record of the sandbox.

**Test.** `TestHundredsOfExitsFitASmallPublishWhateverTheirLabels`.

**Cost.** A worker remembers which of its sandboxes the ledger has.

**What is left.** `burst_of_starts_is_late_on_slow_link`: a sandbox's first step must carry its labels, so 400 *starts* are as late as those exits were. So are thousands of exits.
Letting small news overtake a bulk publish would not help the sandboxes that are in it. Nor would sharing, compressing or putting off their labels.
That was tried at its best, by taking the labels' 700 bytes out: the last of 400 starts was then read after 7.7 s, where it had been 15.6 s, and the last of 2,000 after 11 s. Their keys alone outgrow what a connection sends in its first trip.
So states would have to go ahead of keys and runs too, and a sandbox would read `exited` before any ledger could tell its feed. That was [built later for starts](starts-wait-behind-their-keys.md), and is not safe for exits.

**A non-author** read what a lost, deferred, overtaken or rolled-back publish does to such a step, and found no fault. A step is cut short only after an answer has said that an earlier one was taken.
