# A revoked token was still served

**Who found it.** A model that attacked tenants, mostly by reading. The documents then listed it as limits.

**How it showed.**
- Commands, feeds and connections that were open at a revocation went on without end.
- A scheduler that heard no ledger gave a revoked token whole statuses, and the secret for ports' tags.
- One that had missed the first tenant let an operator's token reach that tenant's sandboxes.
- While a worker was paused, a stranger's read of its unpublished sandbox got 200 and the worker's name, once in 4,014 reads.
- Two errors named a run as `tenant~run`.

**Cause.** A token was checked only as a call began, and where a scheduler could not know a token or an owner, it served the call.

**Fix.** Each token has a context, which a map without it ends, and its calls and connections end with it. An operator is confined to the default tenant whenever the map is 1.2 s
without confirmation, which is as long as the call that adds a tenant waits. With an unknown owner a status has its state alone. A token that is in doubt learns only that an ID of its tenant's is `lost`,
and not even that if the worker has a newer map.

Refusing that last answer too was tried first. Tenants then never learned of their losses while a ledger was down, which promise 6 forbids.
A scheduler and a worker that are cut off together cannot tell that case from a revocation.

**Tests.** `TestTenants`, `TestNothingOfASandboxIsToldWhereATokenOrAnOwnerIsInDoubt`, `TestASchedulerThatMayHaveMissedTheFirstTenantConfinesOperators`.

**Cost.** In a cluster with tenants, the owner of an unpublished sandbox on a silent worker is not told the worker's name. [503 was tried first](dead-worker-fails-tenants-reads.md). A cut-off scheduler still serves a revoked token for 15 s.
