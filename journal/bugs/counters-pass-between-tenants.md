# A sandbox read counters that another tenant's had left

**Who found it.** A model that attacked reuse ([its account](../attack-6-reuse.md#open)).

**How it showed.** On a worker of one slot, a sandbox read the peak of memory and the count of failed routes that the last one had set, whoever's that was.

**Cause.** Cgroups and network namespaces are pooled, and their counters cannot all be reset.

**Fix.** Each serves one tenant. A start prefers its tenant's slots, then new ones, and only then remakes another's cgroups.
An attribute of the cgroup names the tenant, for a worker that takes it over after a restart.

**Test.** `TestASandboxReadsNoCounterThatAnotherTenantLeft`.

**Cost.** When a full worker's room passes from one tenant to another, that start makes cgroups and a namespace, under locks of the whole host. A cluster with one tenant pays nothing.
