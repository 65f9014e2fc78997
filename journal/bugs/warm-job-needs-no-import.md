# A warm job reaches a preloaded submodule without importing it

**Open.**

**Found by** a model that tested verdicts, with `sdk_warm_job_needs_no_import` (at 77872e88), which is expected to fail.

**Cause.** The template has imported it, so it is an attribute of its package. A job runs cold only if its text names the submodule.

**Weighed, and not built.** Hiding modules until they are imported needs the whole graph of imports, since a preloaded module uses what it once imported. The rehearsal sees only each module's first import. An edge that is missed would fail a sound program.
