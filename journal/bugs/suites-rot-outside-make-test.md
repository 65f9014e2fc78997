# Suites rotted outside `make test`

**Found by** a model that reviewed what the tests no longer checked.

**How it showed.** `make test` ran neither the known issues' tests, the frameworks', the independent judge's self-test, nor two scenarios that docs/guarantees.md names.
`stall_without_cgroups_keeps_sandbox_accepted` could no longer start its cluster, and nothing said so.

**Cause.** The runner of known issues passed whatever its tests said, and left out those for which it had no time. The frameworks' dependencies were not pinned.
That test lacked `--allow-untraced`, and stalled its worker before the cluster had started.

**Fix, in part.** `test-judge`, `frameworks`, `long-fault-test` and `known` follow the fault suite, so that none can slow it.
A known test that gives no verdict fails the run. It first gets one turn alone, since some of its neighbours load the host on purpose.

**Test.** `make known` failed on that test until it was mended.

**Cost.** About five minutes more for `make test`, on 32 cores.

**Not chosen.** Moving the two scenarios into the short suite, which would change every round's neighbours.

**Left.** `make test` still runs no plan of the independent check, no scenario on S3, no rollouts with faults, and nothing under cgroup v2.
