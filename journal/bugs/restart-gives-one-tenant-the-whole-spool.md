# A restart gave one tenant the whole spool

**Who found it.** A model that tested the operator's tools.

**How it showed.** `restart_gives_one_tenant_the_whole_spool`. A worker restarted with the store down. One tenant then filled the last eighth of its spool, and every other was refused.

**Cause.** The spool counted by tenant only what the present process had recorded.

**Fix.** If there are tenants, a worker reads the earlier results once, in the background, and adds them to their tenants' counts and lines. Until they are read they count as every tenant's.

**Test.** `TestResultsFromBeforeARestartCountAsTheirTenants`.

**Cost.** One more read of the spool after a restart, and 56 bytes of memory for each of those results.
