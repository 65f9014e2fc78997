# Removing a tenant succeeds, and its sandboxes run on

**Open.** No fix has landed.

**Found by** a model that tested tenants.

**How it shows.** Removing a tenant succeeds, and its sandboxes run on. No token can see or kill them any more.

Trigger, an ordinary fault: a worker is cut from its ledger for 4 s, in which the tenant starts a new run there and the operator
removes the tenant. With --control there is no cut.

**Test.** [`removed_tenant_runs_on`](../../test/known/tenants/removed_tenant_runs_on.py), which is expected to fail.
