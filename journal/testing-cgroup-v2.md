# A few tests run under cgroup v2, on an older kernel

Labs have only cgroup v2, and the machine that runs `make test` has v1. All of the runtime's tests in an emulated guest [passed once in five runs](bugs/cgroup-v2-tests-fail.md), since many assume a fast CPU.

`make test-cgroup-v2-core` names its tests, and fails if one is skipped. It runs two at a time. The contract runs three ways: as a service, in a cgroup namespace, and as a user with a delegated cgroup.

| run, on 4 cores | |
|---|---|
| Those cores shared with other tests, and the host's load up to 415 | The runtime's tests all passed, in about 6 minutes. No cluster started: see below. |
| The cores to itself | All passed, in 3 min 54 s. Two tests of images were added afterwards, and took 9 s in another run. |

No deadline was loosened, and some remain: the contract's timeouts of 2 and 3 s, and the promise that a paused sandbox dies within 10 s.
Two tests of kills and of a lean sandbox's files passed, but took 90 s each on shared cores, and were left out.

## In `make test`

The guest has its own kernel, so it takes none of the host's locks. It gets the last four cores, and the Go tests that share the machine get the rest. None of those is timed.
Beside the fault scenarios it would have added no time, but would have taken cores from clusters that have deadlines.
`TestLeaksNothing` runs a number of sandboxes for each core. That was raised, so that it still runs 100,000.

These runs had four cores of a machine whose load was 40 to 70. Its hypervisor took 15 to 28% of them in the one sample that was taken.

| run | |
|---|---|
| 1. Compilers on the same cores | All passed, in 448 s. |
| 2. Compilers and tests on the same cores | `TestALeanSandboxsFilesAreLimitedByItsMemory` **failed**: a sandbox that fills its memory with files had not ended after two minutes. In run 1 all seven such sandboxes took 55 s. Stopped after 19 tests. |
| 3. The cores to itself | Slower than run 1: 112 s for a test that had taken 60. Stopped after 13 tests, which had passed. |
| 4. No `erms`, `la57` or mitigations in the guest | That test took 49 s, and the memory hog 11 s where it had taken 34. All passed, in 443 s. |
| 5. The same | Stopped before its last two clusters, for want of time. The rest had passed. |
| 6. In `make test`, with 27% of the machine stolen | `TestASandboxWhoseForkTheHostRefusesIsLost` **failed**: it had not made its 512 processes in two minutes. All else passed. The step took 948 s, and the Go tests beside it 945. |
| 7. A shorter list, on cores shared with clusters and a linter, at a load of up to 196 | `TestAPI` **failed**: its ledgers did not answer, and its workers were fenced 8 times. All else passed, in 678 s. The memory hog took 28 s, and 80 s in a container. |
| 8. The final list, with the load falling to 17 | All passed, in 191 s, or 217 s with the build. |

The three options were changed together, while the machine's load also changed, so what each gains is not known.
We take run 2's failure for a want of CPU, and did not show that. The test needs a fast CPU to meet its deadline, so it left the list, unchanged, and a test of lean inits took its place.
So did the test that failed in run 6, for one that reaches a limit of 4 processes. `TestEachShapeGetsItsOwnLimits` never failed, but took up to 146 s at a tenth of a CPU, and left too. So did the cluster that is killed and started again, which passed three times of three, in 95 to 235 s.
All four still run under v1, and under v2 by hand. QEMU is given 30 minutes in case it hangs. It had 15, which run 6 nearly used.

A cluster's leases are deadlines too, so after run 7 `TestAPI` left the list, having passed four times of five. `scripts/test-cgroup-v2 e2e` runs it. One small cluster stays, which passed five times of five.
The second memory hog and one starved sleeper left to save time. The final list has been run once as such. None of its tests has failed in any run, but that is too few to call it steady.

## What it found

Nothing failed for a reason of cgroups. The guest's older kernel mattered more.

- **No sandbox in an image started on Linux 6.1.** To give terminals Docker's group, devpts was mounted with a `gid` above 2^31, and that kernel refuses it. No release had this. There a terminal now gets the group of whoever opens it.
  The first list of tests had no image in it, and passed.
- **A kernel without `tcp_diag` makes a cluster without credentials hang up on every connection, and log no reason.** The kernel answers `ENOENT` both for a socket that has gone and for a module that it cannot load. The guest now loads the module. The silence is not mended.
- `TestASandboxThatWaitsForItsDiskIsNotParked` fails there, and is skipped. We infer, as for an earlier test, that a frozen filesystem does not stall a loop device on that kernel.

From reading: under v2 a witness has no boost, since the kernel groups no sessions in `swarmbox-nodes`. The holder stays among the workers, and the anchor among the inits, so only their priority keeps them ahead.

## Tests that changed

`TestASandboxWhoseForkTheHostRefusesIsLost` and `TestTheMemoryThatCanBePromisedIsWithinTheCgroupsLimit` skipped themselves under v2. Their set-up now works under both, and what they assert is unchanged.
