# A worker promised memory beyond its cgroup's `memory.high`

**How it showed.** Under cgroup v2, a worker had a `memory.high` of 600 MiB, as systemd's `MemoryHigh` sets. With no fault it took two sandboxes that kept within their own limits, and both were lost.

**Cause.** Its default `--memory-mib` went by `memory.max` alone. Beyond the high mark the kernel throttles the worker too, and it loses its lease.

**Mend.** It goes by the lower of the two. In the same run one sandbox then completed, and the other was refused.

**Test.** `TestMemoryBeyondAHighMarkIsNotPromised`, which failed without it.

**Cost.** Such a worker declares less.
