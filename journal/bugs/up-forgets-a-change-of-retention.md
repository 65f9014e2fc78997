# `up` forgot a change of retention

**Found by** a model that tested the operator's tools: `up_forgets_a_change_of_retention`.

**How it showed.** After one failed start with `--retention 1h`, a key ran again within 45 s.

**Cause.** `up` saved the new value before any ledger had it, and later starts saw no change.

**Fix.** The directory keeps the replaced value until every cell has left it.

**Test.** `TestAChangeOfRetentionOutlastsAStartThatFails`.

**Cost.** A start that changes the retention waits for that, about a second.
