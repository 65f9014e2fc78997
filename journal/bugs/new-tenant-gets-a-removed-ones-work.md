# A new tenant got a removed one's work

**Who found it.** The documents listed it as a limit.

**How it showed.** `TestTenants` removed a tenant of a real cluster, added one of the same name, and read the first one's sandbox with the new token.

**Cause.** Runs, keys, snapshots and images are scoped by their tenant's name alone.

**Fix.** Once any tenant has been removed, a new one is called `NAME.VERSION` inside the cluster, after the map that added it. People see only the name.
The map keeps the last 256 removed names, so that a removal which failed half way can be repeated.

**Test.** `TestTenants`.

**Cost.** Adding a tenant again no longer undoes its removal. A removal by an earlier release left no record, so in a cluster that had tenants then, every new tenant gets a version.
A scheduler of an earlier release takes `NAME.VERSION` for the name, so no tenant should be added in the middle of an upgrade.
If a repair finds the map in no cell, scheduler or note of the store, adding a tenant again no longer reaches its old results, if it had a version.
