# The README's examples hung on four cores, or left sandboxes running

**Found by** a model that followed the README. Scripts: `sdk_readme_example_hangs_on_four_cores`, `sdk_readme_snippet_leaves_its_forks_running`.

**How it showed.** `fork(8)` waited in silence. Nine sandboxes outlived the `with` block of their run.

**Cause.** Each sandbox reserved its whole limit of CPU. An unnamed run skipped its kill if no submitted job was left.

**Fix.** The examples request 100 millicores. A run is killed if a `start` or a `fork` of its client has used its name.

**Tests.** `test_leaving_a_run_kills_what_was_started_under_its_name`. The example on four cores has only its script.

**Cost.** Leaving such a run takes about a second.
