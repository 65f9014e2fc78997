# Replicas that keep restarting give no verdict (open)

**Found by** a model that [attacked the ledger](../attack-5-ledger.md). `restarting_replicas_give_no_verdict` shows it, and is expected to fail.

**How it shows.** While every replica restarts each 2 s or less, a dead worker's sandboxes get 503.

**Cause.** A silence [is logged](lost-is-late-after-restart.md) only once it has lasted 2 s, and a replica counts from its own start.

**Considered, and not built.** A replica that has just started could log shorter silences. But every worker is silent then, so each restart would log a command for each of them, just as their renewals are most urgent.
