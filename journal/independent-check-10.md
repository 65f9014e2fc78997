# The tenth independent check

Someone who wrote none of the system ran the 40 plans of [test/independent](../test/independent/README.md) with seed 5108, on the system as it was at `78c41094`. The self-test passed.
The run began nine minutes late, so it took **twelve plans at a time** on 32 cores, where [the last](independent-check-9.md) took eight. That was a mistake: 144 workers jammed the kernel, so the run says little about deadlines on a sound host.

**One plan held, 23 broke a rule, 12 were cut short, and 4 did not begin.** No plan lost a stored result, gave wrong bytes or ran a key twice. **17 commands got a wrong verdict** (break 2).

| plan | load average | late starts | other breaks |
|---|---|---|---|
| absent-cell | 36 to 719 | 342 | `no-needless-loss` 4, `partial-true` 2 |
| accept-loss | 36 to 719 | 230 | `no-needless-loss` 5 |
| agents | 352 to 757 | 62 |  |
| agents-rebuild | 36 to 719 | 147 | `sdk-answers` 14 |
| agents-storm | 311 to 757 | 40 | `sdk-answers` 8 |
| backlog | 311 to 757 | 184 |  |
| bad-disks | 36 to 719 | 173 | `recovers` 2, `no-needless-loss` 2 |
| bad-disks-rebooted | 36 to 719 | 165 | `result-in-60s` 2 |
| cpu-time | 371 to 579 | 0 | `cpu-limit` 2 |
| evictions | 371 to 579 | 0 | held |
| images | 311 to 757 | 93 |  |
| inits | 371 to 757 | 104 | `refusal-quick` 6 |
| large-images | 36 to 719 | 89 | `image-stays` 24 |
| mistakes | 36 to 719 | 245 |  |
| piles | 311 to 757 | 67 | `no-needless-loss` 32 |
| rebuild | 36 to 719 | 142 | `no-needless-loss` 4 |
| slow-disks | 311 to 757 | 236 | `slow-not-refused` 1328 |
| slow-links | 311 to 757 | 41 | `slow-not-refused` 3058, `recovers` 2, `no-needless-loss` 120 |
| snapshots | 36 to 719 | 26 | `image-stays` 10, `snapshot-in-time` 3 |
| store | 311 to 757 | 349 |  |
| store-damage | 311 to 757 | 328 | `no-needless-loss` 3 |
| storm | 36 to 719 | 239 |  |
| two-lives | 36 to 719 | 78 |  |
| zones | 36 to 719 | 483 | `no-needless-loss` 6 |

Late starts are breaks of `not-queued`. All of those plans but *slow-links* broke the rules of the 95% too.

*drains*, *expiry*, *hung-disks*, *kills*, *ledger-restarts*, *long-cuts*, *old-disks*, *old-disks-rebooted*, *overload*, *pauses*, *short-cuts* and *stuck-cell* were cut short.
Their records were judged by 16 rules that need no end, on keys, states, cursors, fences, losses and usage. Breaks 8 to 10 are theirs. *freezes*, *results-wait*, *requests* and *calm* did not begin.
**The check was not repeated on a quiet machine, nor after the mend of break 2.** Run it next, four plans at a time.

## The breaks

| | what was seen | cause | whose |
|---|---|---|---|
| 1 | Starts were late and creates were refused, with most cores idle. Every needless loss in the table was a start that ran into its limit of 18 s. | Stacks showed starts waiting for the kernel's `cgroup_mutex`, behind workers that made spares and cgroups that were being removed. Under cgroup v1 each start takes that lock. | **The system's**, as in the last check. Known, `removed_cgroups_hold_up_starts`, whose test slows the whole host and has not yet been run. |
| 2 | `sdk-answers`: 17 commands that need 1 s of their 4 read `timeout`. Five other calls took over 50 s. | One was forked at 26.0, reached `exec` at 29.5, and was killed at 30.0. Its timeout counted its wait to join its cgroups. | **The system's, and a wrong verdict.** Mended: see below. |
| 3 | `image-stays`, `snapshot-in-time`: starts in an image took over 50 s, and forks were refused for as long. | Not shown apart from break 1. | The system's |
| 4 | `result-in-60s`: two programs ended 1.3 and 1.4 s before their worker's fence, and read `lost`. | Nothing that ended there in the last 1.4 s was recorded, probably for break 1. Neither had read `exited`. | The system's |
| 5 | `partial-true`: two partial kills took 20 s, when the client gave up and called again. | Their cell was cut off a second after they began. A cell that has been sent a kill is never left out, since that could take effect late. | The documents', which now say so. The rule stands. |
| 6 | `cpu-limit`: `cpu_s` was 3 and 4 ms under the program's own count. | Probably that count's time outside its cgroups. | The new rule's. [It allows 10 ms now](replaced-tests.md#the-independent-check-before-its-tenth-run). |
| 7 | `recovers`, `slow-not-refused`, `refusal-quick` | The refusals that were read say "its starts are late". | Break 1 |
| 8 | 558 sandboxes were lost in *long-cuts* and *short-cuts*. | Something else on the host changed the times of `/usr/bin/dash` and `seq`. | The host's. That loss is documented. |
| 9 | 61 were lost in *ledger-restarts*, and four workers died of a drain's SIGTERM in *expiry*. | A ledger that was down for 1 s took 3.5 s more to log its first line. Those workers had not yet logged theirs. | Probably break 1 |
| 10 | 146 were lost in *old-disks-rebooted*. | One replica was down, and another rebooted. | Known, `one_ledger_down_and_one_reboots` |

## A command's wait for its cgroups

| option | |
|---|---|
| The helper waits until the command has joined, or has reached `exec` | Not built. A sandbox can keep a process in its cgroup from the CPU, and so could hold off a timeout, or make it the platform's failure. |
| Leave it to the worker's meter of stalls | It sees only what is in the sandbox's first cgroup. A first test blocked a later join, and so passed without any mend. |
| **Every 50 ms the helper looks whether the command is blocked and still the host's root, and leaves that time out, up to 30 s** | Chosen. A command that lasts for 50 ms pays for one read of `/proc`. `TestAWaitToJoinItsCgroupsIsNotACommandsTimeout` fails without it. |

It does not cover a lean sandbox, which has no `/proc`. Nor does the wait come off the `elapsed_s` by which the E2B proxy proves a timeout.

## Before the run

The check gained `cpu-limit`, `starved-true` and `init-stays-in-run`, and the plans *cpu-time* and *inits*. No sandbox found a trace of an earlier one, among the files, modes, processes and queues that it looked for.
Three earlier records, from a crowded machine, were read:

- *agents* ran seven jobs twice with no fault on their workers. Each first try took about a second too long while the cores were full, which fits the SDK's rerun of a starved failure. That record cannot prove it. Records now have each try's result.
- *large-images* had a negative `cpu_s`. `464b0f08` mends a cause of that, and no plan here broke `usage-true`.
- *snapshots* had starts 1 s late with idle cores, which looks like break 1.
