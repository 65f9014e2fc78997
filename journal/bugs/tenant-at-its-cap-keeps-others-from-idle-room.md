# A tenant at its cap kept others from idle room

**Who found it.** A model that tested tenants.

**How it showed.** `tenant_at_its_cap_keeps_others_from_idle_room`. With 43 of 48 slots free, a tenant had 435 of 600 creates refused, while another retried at its cap of 4 sandboxes. Now none is.

**Cause.** Each resource was planned alone, so a cap on sandboxes did not bound the tenant's claim on CPU or memory.

**Fix.** A claim on each resource is bounded by what the tightest cap allows, for sandboxes of the size that the tenant asks for.

**Test.** `TestATenantAtItsCapOfSandboxesClaimsNoMoreCPU`.

**Cost.** None known.
