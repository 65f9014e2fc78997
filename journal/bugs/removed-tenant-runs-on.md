# Removing a tenant succeeded, and its sandboxes ran on

**Who found it.** A model that tested tenants, with `removed_tenant_runs_on`.

**How it showed.** A worker was cut from its ledger for 4 s, in which the tenant started a new run there and the operator removed the tenant.
All six sandboxes still ran 20 s later, and no token could see or kill them.

**Cause.** The removal listed the tenant's runs once, and killed those that read as running. A run that was not yet published was in no list.

**Fix.** The map records the removal. A worker that gets that map kills the tenant's sandboxes and refuses its offers, whatever becomes of the call.
The call then cancels all of the tenant's runs under one name, and so waits for every worker as `KillRun` does.

**Tests.** `TestAWorkerKillsTheSandboxesOfATenantThatTheMapHasRemoved`, `TestARemovedTenantsOfferIsRefused`, `TestTenants`.

**Cost.** A removal waits for a silent worker's verdict, which takes about 12 s.
