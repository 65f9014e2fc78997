# Slow ledger disks make `List` give 503

**How it shows.** The check's plan *slow-disks*, with seed 2 at `0a4c639`, and `slow_ledger_disks_refuse_lists`. It is still open.
All three disks of one ledger took up to 2 s for a sync. Every `List` waited for up to 4 s, and one got 503. No `Get` took a second meanwhile.

**Cause.** `List` refuses while some worker's state is stale and the log has just paused (`JustBack`), since the workers will soon be heard.
On slow disks every gap between commits counts as a pause, so that can last. The test shows this in the state alone.
That it caused the run's 503 fits the record and the logs, but the record does not have the error's text.

**What to try.** Count a run of pauses from its first, so that the list is given, flagged `stale`. No mend has been tried.
