# The independent check of 0.5.0

**Problem.** No plan of [test/independent](../test/independent/README.md) touched what is new since 77872e88. A model that had written none of the system listed 34 more promises from the documents, and added nine plans and fifteen rules.
It read the system's code only to trace a break.

| choice | why |
|---|---|
| A fifth of the ordinary programs run as groups | Every old rule then sees groups, with the observer's ground truth. A probe alone could not see a service outlive the fence. |
| Generations are one node, and an upgrade excuses nothing | `capacity`, `no-needless-loss` and `creates-go-on` then check an upgrade as they are. |
| gVisor has probes only | Its programs are not in the host's `/proc`. The fence is checked by counting guests' kernels 10 s into a cut. |
| Clients use plain HTTP, as the documents give it | The project's own tests of a notice all use gRPC or the command line. |

## Two bugs, both mended

**A notice over HTTP was a plain drain.** The documents give `{"within_s": 30}`, but that route read only its query, and answered 200. In *notices*, 16 agents of 16 were lost with their files when their machines went.
The route now reads both. Taking the body alone would have dropped `?began_us=`, which 77872e88 has. Afterwards 26 were saved, and 10 had `no_time` behind a dead store.
The first guess was that the cores were too full to save anything. The workers' logs had no word of a notice.

**Under gVisor, a daemon could outlive a kill of every descendant.** It did in one command of four. gVisor stops counting a child as live when its exit begins, which is before its children pass to the monitor. So the monitor found nothing left to kill.
A command with 20,000 mappings, which is slow to exit, left its daemon in five runs of five. The monitor now waits for such a child, and it left none in six.

## Where the documents said too little

| seen | now |
|---|---|
| A file of over 256 KiB in memory kept its `identity` through a write. | It is overwritten in place, as the documents said. They now add that a download which spans such a write can have parts of both versions. |
| A group read `running` before its main program began, and sometimes before any service had. | The documents say so. |

## `stalled_s` is too large on a full host

`starved-true` broke in most plans whose cores were full for long. It demands `starved` wherever `stalled_s` is over a third of the time and half a second.
But [the kernel's count](stall-count.md) now decides `starved`, while `stalled_s` is still an estimate that errs towards more. One command slept for 1.2 s of its 1.67, and had 1.58 s of stalls.

Of 125 such outcomes, 117 had not lived long enough beyond their sleep to have been starved. The other eight could have been, by at most 0.2 s, if none of their delay was their own quota's. So no wrong verdict was shown.
The rule stays as it is, since the two figures do disagree.

## The new plans on four cores of a busy machine

Each ran twice or more. With two plans on the four cores, those were full, and deadlines broke in most. Alone on them:

| plan | sandboxes | |
|---|---|---|
| notices, upgrades, groups, ends, packing | 9,064 | Every promise held. |
| gvisor | 955 | After the mend, only `starved-true`, once. |
| looking-in, layer-caches, features-storm | 4,179 | Once in each, starts on several workers stalled together for about 2 s with idle cores. Other clusters shared the kernel. |

One run of *snapshots* lost 57 sound sandboxes in six seconds, as another program made hard links to the host's `/usr`. That is the known `new_hard_link_loses_a_roots_readers`.

## All 69 plans

They ran once on `e3a3d57f`, with the new seed 50517, eight at a time on 32 cores, just after a whole `make test`. They made 243,887 sandboxes in 19 minutes. The machine was not kept quite alone: single packages' unit tests were allowed beside them.

**38 held, 27 broke a rule, and four could not be carried out.** None lost a stored result or a snapshot, ran a key twice, or gave a wrong result. All nine new plans held. No break was mended.

| plans | what broke | cause |
|---|---|---|
| 22 | Accepted sandboxes started up to 10 s after their create, so `not-queued`, and with it the rules on each second's starts. In five, some answers or refusals were also up to 1.2 s late. | Three spells of 30 to 55 s, each in most of the plans that were running, with cores mostly idle. The first followed the start of 120 workers, and the third the end of five plans and the start of five. Both fit the known `removed_cgroups_hold_up_starts`, though no lock was measured. In the second no plan began or ended, but 15 workers were fenced. It was not traced. |
| old-disks-rebooted, one of those | 63 sandboxes were lost, and statuses were stale for 8 s too long. | The known `one_ledger_down_and_one_reboots`. |
| surges | 575 keys were refused on a fleet with room, while links had 0.6 s of delay. The cores were idle. | The hosts said that too many starts were waiting. A host that was lately slow lets few creates wait for slow witnesses, which would explain it. That is inferred from the code. It held in [the thirteenth check](independent-check-13.md). |
| agents-rebuild, medley-storm, images | In one or two seconds, under 95% of creates started within 1 s. | Not traced. |
| runs-race | A new cell's first sandbox came 0.03 s after its 10 s. | Not traced. New workers now offer no room until they have made their spare slots. |
| three of the 22 | `starved-true`, once each. | See above. |

**The late starts are worse than in the last two checks**, which also ran eight at a time. We guessed at a regression, from [the helpers' eight CPUs](slow-hosts.md#the-convoy-and-fewer-cores). Both guesses seem wrong.
Seven plans of the first spell and *agents-rebuild* were started together three more times, on the same host, in this order:

| build | plans with late starts | late starts | the worst, s over its bound | busy from 35 to 70 s: the first 8 CPUs; the others |
|---|---|---|---|---|
| 0.5.0 | 8 of 8 | 1,169 | 6.6 | 83%; 90% |
| with helpers on all CPUs | 8 of 8 | 2,499 | 7.7 | 87%; 86% |
| 77872e88 | 8 of 8 | 1,917 | 6.4 | 73%; 72% |

So that spell is not new in 0.5.0, and its cause is not known. This host had run the fault suite, which leaves [large tables in every memory cgroup](slow-hosts.md). No freshly booted one was tried, and the other two spells were not repeated.

| not carried out | why |
|---|---|
| slow-links, piles, backlog | Their large worker had not made its 500 spare slots in the 20 s that the harness gave it. It now waits for longer. |
| shares | This check's own change to the judge failed on a refusal that names no worker. That is mended. Its record has no end, but `shares-hold` and `cap-holds` hold on it. |

Those four then ran together at `2602ddd2`, with the same seed, and **all held**.

The first mend of the notice gave 400 to a drain whose body is `null`, which `test/e2e` sends. Only the gateway's own tests had been run. Such a body is again taken for none.
