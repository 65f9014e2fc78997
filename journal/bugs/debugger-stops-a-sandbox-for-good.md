# A debugger's stop never ends

**Open.** It gives no wrong verdict, and costs that sandbox's later ones.

**Found by** the model that [traced such stops](../frozen-hosts.md#freezers-and-debuggers).

**Cause.** The tracer sees a process stop for a debugger, or move in cgroup v1's freezer. It has no event for their end, and a stop that is taken to end too soon would blame a program.

**Weighed, and not built.** Tracing `sched_switch` is exact, and slows every switch of the host.

**Test.** `debugger_stops_a_sandbox_for_good` (at 77872e88), which is expected to fail.
