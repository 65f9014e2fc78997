# One failed trim made a sound log read as damaged

**How it showed.** `failed_trim_damages_log`: one directory sync failed. Three trims later the log opened as damaged, though no byte was lost.

**Cause.** `Trim` forgot its files before it had removed them. Later trims left a gap behind them.

**Mend.** A file stays on a list until its removal is durable, and the next `Trim` begins with it. A replica tries again after an error.

**Test.** `TestATrimThatFailsLeavesNoHole`.

**Cost.** None.
