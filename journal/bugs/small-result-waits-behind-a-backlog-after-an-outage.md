# After an outage, a small result waited behind a backlog

**Who found it.** A model that tested the operator's tools.

**How it showed.** `small_result_waits_behind_a_backlog_after_an_outage`. After 5 s without the store, a small result waited 40 s behind another tenant's 80 MB. It now waits 2 s.

**Cause.** A result left its line when a copy was sent ahead, even if that failed. So an outage, which makes a backlog, also emptied the lines.

**Fix.** A copy that fails goes back into its line. Until one succeeds, each try sends one result.

**Test.** `TestASmallResultStillGoesAheadAfterAnOutage`.

**Cost.** In an outage, each worker of a cluster with tenants sends up to 64 KiB about every 2 s.
