# Hung ledger disks on slow links lost a cell

**Found by** a model that tested the core. Scripts: `hung_ledger_disks_on_slow_links_lose_the_cell`.

**How it showed.** With 1 s of delay each way, a hang of 15 s lost 9 sandboxes of 9. 687ab01f lost none.

**Cause.** [The bound on a lease's calls](../calls-for-a-lease.md) made a worker ask for the ledger's clock only once its lease was in danger. A ledger grants an extension only to a worker that has heard it in the last 3.3 s, and on these links that proof then came too late.

**Fix.** While a publish is unanswered, a worker asks one replica for the clock at each heartbeat. It may also leave two requests for an extension unanswered at a replica, since one at a time is granted 5 s after the last was sent, and lasts 4.6 s.

**Tests.** `TestOnASlowLinkAWorkerHearsTheClockBeforeItsLeaseIsInDanger`, `TestExtensionsLeaveNoGapOnTheSlowestLinks`.

**Cost.** A slow ledger gets one more call a second from each worker. That call needs no commit.

**What failed.** The second request for an extension, by itself, still lost all 9.
