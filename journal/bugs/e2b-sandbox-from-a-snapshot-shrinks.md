# An E2B sandbox from a snapshot shrank

**Found by** a model that tested the clients. Script: `sdk_e2b_sandbox_from_a_snapshot_shrinks`.

**How it showed.** A template had 2 CPUs and 1,024 MiB. A sandbox from its sandbox's snapshot had 1 and 512, so a program that had passed was killed for memory.

**Cause.** E2B's create has no size, and the proxy looked one up only for a template that had been built.

**Fix.** It looks a snapshot's labels up too. That still lost a size that metadata had set, and the sandbox's `envs`. So E2B's snapshots now ask the worker to put both in the snapshot's config.

**Tests.** `test_templates_are_built` and `test_a_snapshot_keeps_its_sandboxs_size_and_variables`.

**Cost.** One more call for each such create, and the field `as_template`. `envs` often hold secrets, which are now in the store, and a snapshot is refused if they have over 64 KiB. An older snapshot gets its template's size and variables.

**Not chosen.** Doing so for every snapshot. Other callers can name the size and the variables in their create, and have been told that a snapshot lacks them.
