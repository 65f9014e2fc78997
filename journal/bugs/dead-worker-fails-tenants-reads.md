# With tenants, a worker's death failed reads

**Who found it.** The fault scenario *tenants-nodes-fail*. No release had it.

**How it showed.** For 10 s after a worker was killed, its last sandboxes read 503, which breaks promise 7: a read fails only under a fault on its scheduler or ledger.
The scenario failed 13 runs of 24, and none of 8 on 687ab01f.

**Cause.** [The fix for strangers' reads](revoked-token-is-served.md) refused the status of a sandbox whose owner neither its worker nor its ledger could name.
That needs a create in the moment before the kill, so the scenario passed the one time that it was run after that fix.

**Fix.** Such a status has its ID, state and `stale`, and no worker. A made-up ID reads the same, so a stranger learns nothing. The scenario then passed 16 runs of 16.

**Test.** `TestNothingOfASandboxIsToldWhereATokenOrAnOwnerIsInDoubt`, and the scenario.

**Cost.** None.
