# A long run of a later tenant fenced its worker

**Found by** a model that attacked the fixes. Scripts: `long_run_of_a_later_tenant_fences_its_worker`.

**How it showed.** One valid create, with a tenant of 32 bytes and a run of 128, lost every sandbox on its worker.

**Cause.** A tenant that is added after a removal [has a version in its name](new-tenant-gets-a-removed-ones-work.md). The ledger's bound on a published run had no room for that.

**Fix.** The bound has room for the longest such name.

**Tests.** `TestAWorkerMayPublishTheLongestRunOfAnyTenant`.

**Cost.** None.
