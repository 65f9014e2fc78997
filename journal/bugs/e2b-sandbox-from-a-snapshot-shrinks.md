# An E2B sandbox from a snapshot shrank

**Found by** a model that tested the clients. Script: `sdk_e2b_sandbox_from_a_snapshot_shrinks`.

**How it showed.** A template had 2 CPUs and 1,024 MiB. A sandbox from its sandbox's snapshot had 1 and 512, so a program that had passed was killed for memory.

**Cause.** E2B's create has no size, and the proxy looked one up only for a template that had been built.

**Fix.** It looks a snapshot's labels up too.

**Tests.** `test_templates_are_built`.

**Cost.** One more call for each such create.

**Not chosen.** Keeping the sandbox's `envs` too. They often hold secrets, which would then be in the store. `fork` keeps them.
