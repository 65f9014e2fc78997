# One tenant can fill the store for all (open)

**Who found it.** The documents admitted it.

**How it showed.** On a store of 32 MiB, one tenant printed until it was full. Another's result was then not stored in 10 s.

**Cause.** Tenants' caps count what runs on workers. Nothing counts their bytes in the store.

**What is left.** No fix was tried. It needs a quota for each tenant, which ledgers would count and admission would read.

**Test.** `tenant_fills_the_store_for_all`, which is expected to fail.
