# A worker that has been taken over reports false use (open)

**Who found it.** The documents listed it, with the rest of [what such a worker can do](../../docs/security.md#a-worker-that-has-been-taken-over).

**How it shows.** A ledger passes on whatever a worker says that a tenant holds, and schedulers count that against the tenant's cap and share. This was shown on a ledger's state, and not on a cluster.

**Cause.** Only a worker knows what it runs, since no create passes through the ledger.

**No fix was built.** A bound by the worker's capacity would not help, since it declares that too. The ledger would need a scheduler's proof of each create,
which [was tried for results](worker-adds-false-lost-ids.md) and lost honest ones.

**Test.** `worker_reports_false_use`, which is expected to fail.
