# A program failed for its host's want of processes

**How it showed.** A pod's `pids` limit refused a sound program its one child, and it read `completed`, 1 (`host_without_pids_blames_program`).

**Cause.** Nobody looked.

**Mend.** The worker reads `pids.events` of its sandboxes' cgroup at each start and each verdict (`forks.go`). A sandbox is lost if the count rose while it lived, by more than the refusals that helpers have reported.
A sandbox's own limit is an rlimit, which is not counted. A first attempt lost bystanders when an init's reaper could not be started, which nobody reported. It is now started before the first visitor.

**Test.** `TestASandboxWhoseForkTheHostRefusesIsLost`, which has the converse too.

**Cost.** The kernel does not say whose fork it refused, so one refusal loses every live sandbox in that cgroup. Under a limit below 520 for each slot, a sandbox can cause that.

**Later.** Since Linux 6.11 under v2, a refusal is counted by the cgroup whose limit was met, so the worker reads `pids.events.local` of every cgroup above it too (`TestAPidsLimitAboveTheWorkersCgroupIsKnown`).
`kernel.threads-max` has no count. The worker reads the host's number of threads each second and at each verdict, and takes it for a refusal if that is within one sandbox of the limit (`TestAHostAtTheKernelsLimitOnThreadsIsNotTheProgramsFault`). Both tests use a fake of the kernel's files.
A worker also [admits only what its limit allows](worker-promises-what-it-lacks.md).

**A non-author's attack.** With no `pids` limit, a fork bomb lost nothing. Under a limit of 200, a program lost itself and a neighbour, as the cost above says.
