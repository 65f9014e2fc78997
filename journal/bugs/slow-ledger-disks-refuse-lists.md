# Slow ledger disks made `List` give 503

**How it showed.** The check's plan *slow-disks*, with seed 2 at `0a4c639`, and `slow_ledger_disks_refuse_lists`.
All three disks of one ledger took up to 2 s for a sync. Every `List` waited for up to 4 s, and one got 503. No `Get` took a second meanwhile.

**Cause.** `List` refuses while some worker's state is stale and the log has just paused (`JustBack`), since the workers will soon be heard.
On slow disks every gap between commits counts as a pause, so that lasted.

**Mend.** A run of pauses counts from its first, so after 2.4 s the list is given, and says `stale`. A pause that is long enough to make every worker stale begins a new run.

**Test.** `TestALedgerWithSlowDisksGivesAList`.

**Cost.** After the second of two short outages, a list can say `stale` where it waited.
