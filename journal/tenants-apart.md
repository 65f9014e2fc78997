# Keeping tenants apart

**The problem.** Every token could do everything. Naming a run `tenant~run` scopes keys, feeds and lists with no change to stored data. But most calls name a sandbox by its ID,
which can be guessed, and which a scheduler routes without asking anyone.

| how a call by ID is checked | |
|---|---|
| Seal a tenant's IDs with an HMAC at the gateway | It needs no state, and covers new calls by itself. Rejected on paper. `SWARMBOX_ID` and the logs would have another ID than the client. And a worker that names another's ID as a key's winner would have the gateway seal that, so one escaped sandbox would reach every other. |
| The worker checks each call | Calls between nodes have no metadata, so a dozen requests would need a field. A worker also forgets a sandbox that has ended, and would tell a stranger so. |
| **The scheduler asks whose the sandbox is, and remembers** | Chosen. It is one function, where a worker is found, so pause's calls were covered with no change. It costs a round trip for each sandbox and scheduler, and only in a cluster that has tenants. |

The worker is asked before the ledger, since it forgets a sandbox only once the ledger has it. An ID that is nobody's yet is not let through: it may be another tenant's when the call arrives.
A status read asks the ledger first, so if the worker then knows nothing it asks the ledger again. The first version did not, and could show a stranger `accepted`.

**The default tenant is a stranger too.** Letting operators see everything would have cost nothing. But every existing token is an operator's, and those teams are not meant to see the new ones.

**A scheduler that has no map answers 503 to a token that it does not know.** With 401, a tenant's trainer would give up whenever it met a scheduler that had just started.

**An image's name is a tenant's own, even with no credentials.** A lab's registry often needs none, and its names say what the tasks are. The tenant travels in `RegistryAuth`, which already keyed every cache and record.

## Left open: a worker can claim a key that nobody offered it

[An earlier try](bugs/hostile-witnesses.md) showed that proof of an offer is not enough while any worker can become a witness. Two more designs, neither built:

- A secret for each tenant in the key's hash changes no old key. But a map that is lost and made again would give live keys a second sandbox, with no attacker.
- A MAC of each key for each seat needs no shared secret. But a claim that meets a new panel has no proof for it and must go back to its scheduler, and the ledger's `Decide` must check one too. That changes the protocol and its model.

The mend needs both halves: seats only for workers that run no sandbox, and proofs that those check.
