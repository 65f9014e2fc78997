# A repair from an old disk brought a shorter retention back

**How it showed.** By reading, and then in a test. A retention was made longer, and the cell later went on from a disk that was older than that change. Results and keys were then kept for the old time,
although every replica's flags named the new one.

**Cause.** Each replica's flags [count once](leaders-retention-rules-the-cell.md), and the old log said that they had.

**Mend.** They count once more in each new life, as they already did after a rebuild. They can only make a retention longer.

**Test.** `TestAnOldDiskDoesNotBringAShorterRetentionBack`. It was not run on real processes.

**Cost.** A flag that was left too long on one replica takes effect at a repair.
