# A `RUN`'s mount was wiped by the next

**Found by** a model that tested builds against BuildKit. Scripts: `mount_is_wiped_by_the_next_mount`.

**How it showed.** The command read the context's stale file.

**Cause.** Mounts were made in the order written.

**Fix.** They are sorted by target.

**Tests.** `TestDockerfiles`, "an outer mount comes first".

**Cost.** None.
