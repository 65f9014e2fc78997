# The customer's run on many machines

[benchmarks.md](../../docs/benchmarks.md) has the plots and costs of the full size. This page lists every run.

The runs on machines of 8 cores used `--shared-cpu-millis`, under which [a busy sandbox can starve its neighbours](../../docs/security.md#lean-sandboxes). Their sandboxes slept.

Everything here is **real**: a process for each node, namespaced sandboxes (`--lean`, since default ones do
not fit 16,000 to a machine), a key on every create, incompressible 20 KB results in SeaweedFS with
fsync on, and readers that recompute every byte. Up to run 26 the machines are 4-core, 16 GiB virtual machines (AMD EPYC)
on a tunnelled network with a round trip of about 2 ms, without TLS. The tunnel uses their own cores, and
their speed varied from one set to the next. A worker machine has 230 to 235 workers of 70 slots, and from run 11 on 197 to 205.

With few cells, a batch of 100 keys would put far more keys into each offer than at full size. So from run 3
on the batches were cut to 4-12 keys, which gives each cell as many at a time as 16 to 25 cells would get.

## The first round

A number that is a link leads to the run's report. The other reports are in the tree at `987c312`. Latencies are p99, in ms.

| run | workload | commit | machines (worker) | workers | started/s | live | accepted in | running in | exit to read | verdict |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | `kestrel`, one machine's share | `8ee7232` or just after | 2 (1) | 235 | about 310 | 16,200 | up to 1,900 in a second | | | It fits, in 12.4 GB. Not checked |
| [2](many-machines/run-2.json) | `kestrel` at 1/10, 60 s hold | `2bc7582` | 18 (13) | 3,003 | 3,691 | 185,777 | never | never | 38,372 | **Collapsed** at 70 s, and lost 81,433 with no fault |
| 3 | `kestrel` at 1/10, 50 s hold | `62f83f0` | 19 (13) | 2,996 | 3,988 | 200,257 | **103** | 140 | 3,095 | No promise broken. Misses the 100 ms limit |
| 4 | `kestrel-faults` at 1/10 | `53055c5` | 19 (13) | 2,996 | 4,024 | 181,677 | 80 | 317 | | **Failed**: a late fence, 24 late reads, one refusal with room, one second at 92% |
| 5 | faults of whole machines | `7750674` | 19 (13) | 2,990 | 1,776 | 74,832 | | | | **Failed**: slow to serve after losing all power, and then 1,131 late starts |
| 6 | `kestrel-faults` at 1/10 | `f606fac` | 19 (13) | 2,996 | | | up to 12,700 in a second | | | **Overloaded** from 70 s on, on machines that lost 15-22% of their time to their hosts. Stopped, and not checked |
| 7 | `kestrel-faults` at 1/21 | `b4d0a60` | 10 (6) | 1,401 | 1,783 | 83,039 | **14,472** | **13,364** | | **Failed**: overloaded for 30 s with a third of its worker machines away; 9 starts over 3 s late. The fence held |
| 8 | `kestrel` at 1/21, full length | `0d758a4` | 10 (6) | 1,398 | 1,864 | 94,190 | 66 | 40 | 1,482 | Meets every limit. **Failed** on 24 reads over 5 s late, during the final cancellation |
| 9 | its launch alone | `c10c466` | 10 (6) | 1,398 | 1,864 | 93,568 | 51 | 22 | 1,227 | The same, with 3 late reads |
| 10 | one machine's share of the launch, with 40 times the reads | `c1e3d61` | 2 (1) | 235 | 313 | 15,227 | 32 | 28 | 841 | Passed |
| 11 | `kestrel` at 1/8 | `1aac401` | 28 (19) | 3,750 | 4,989 | 252,178 | 58 | 103 | 1,558 | **Failed**: 5 refusals with room, from [a herd on the first workers](../../journal/placement.md#every-scheduler-began-with-the-same-few-workers) |
| 12 | `kestrel-faults` at 1/8 | `b89c945` | 28 (19) | 3,750 | 5,051 | 229,783 | 47 | 171 |  | **Failed**: 43 such refusals, and 629 processes fenced late |
| 13 | `kestrel-headroom` at 1/8 | `b89c945` | 28 (19) | 3,750 | 11,822 | 216,840 | **1,901** | **1,920** | 1,755 | **Failed** from 18 s on: the witnesses' machines, which had only 2 cores, were saturated |
| 14 | `kestrel-faults` at 1/8 | `3b5be08` | 28 (19) | 3,750 | 5,051 | 229,710 | 66 | 226 |  | **Failed**: 12 starts over 3 s late, on a machine that came back empty |
| 15 | `machine-faults` at 1/8 | `3b5be08` | 28 (19) | 3,750 | 2,192 | 91,525 |  |  |  | **Failed**: 1,324 processes fenced late, and 153 reads got 503 over 10 s after the ledgers were back |
| 16 | `kestrel-faults` at 1/8 | `5ed633e` | 28 (19) | 3,750 | 5,049 | 229,613 | 69 | 233 |  | **Failed** on one exit code, which was true: the payload died of SIGPIPE when its observer was killed |
| 17 | a power loss of everything | `8fabe22` | 28 (19) | 3,750 | 2,049 | 64,058 |  |  |  | **Failed**: 146 such reads |
| 18 | `kestrel` at 1/8 | `845181b` | 28 (19) | 3,750 | 4,990 | 252,190 | 56 | 91 | 1,621 | Passed |
| 19 | `kestrel-faults` at 1/8 | `845181b` | 28 (19) | 3,750 | 5,052 | 229,570 | 45 | 63 |  | Passed |
| 20 | `kestrel-headroom` at 1/8 | `845181b` | 28 (19) | 3,750 | 12,528 | 221,699 | 69 | 110 | 1,687 | Passed, with 4 cores for each witness machine |
| 21 | `machine-faults` at 1/8 | `845181b` | 28 (19) |  |  |  |  |  |  | **Void**, and not checked: by mistake the last cluster was left running, and its disks deleted. It stopped serving |
| 22 | `machine-faults` at 1/8 | `845181b` | 27 (18) | 3,553 | 2,135 | 90,689 |  |  |  | **Failed**: 10 such reads, of 260,984. The fence held |
| [23](many-machines/run-23.json) | `kestrel` at 1/2 | `d6324a5` | 105 (73) | 15,000 | 19,959 | 1,008,302 | 92 | 166 | 1,882 | Passed |
| 24 | `kestrel-faults` at 1/2 | `d6324a5` | 105 (73) | 15,000 | | | | | | **Void**: the load was launched after its start time, and offered nothing |
| [25](many-machines/run-25.json) | `kestrel-faults` at 1/2 | `d6324a5` | 105 (73) | 15,000 | 20,235 | 927,498 | 70 | 123 | | **Failed**: 119,698 results were read over 60 s after the store was back. None was missing |
| 26 | `kestrel-headroom` at 1/2 | `d6324a5` | 105 (73) | 15,000 | 49,294 | 878,387 | **224** | 636 | 1,998 | **Failed**: it slowed in its last seconds, and 481 creates got 503 |

A 33 s launch between runs 3 and 4, and seven runs on two machines, were only to profile and time the parts. In no checked run did a key get two
sandboxes, an ID run twice, a worker exceed its capacity, or a result arrive twice. In run 2's collapse, two results said
`killed` and had none of their bytes, [because their inits were killed](../../journal/narrow-excuses.md#the-two-results-with-none-of-their-bytes), and 72 were over 60 s late or never read, which was not traced, nor seen again.
[The collapse](../../journal/messages-per-sandbox.md) and [the fence](../../journal/fence-on-a-full-host.md)
have journal entries. Runs 4, 5 and 7 were judged before `2a315c2`, so their rules about room leave out any machine that lost power. [The final check](../../journal/final-check.md) has later runs with faults, on 10 machines.

## Faults of whole machines (runs 5, 15 and 22)

These cut the power of a witness's machine, of all workers and witnesses, of a ledger's and a store's, of all ledgers and stores,
and of everything but the clients. They capped two disks, made the round trip 20 ms with 1% loss, restarted the control plane a machine at a time,
stepped clocks by one and two hours, and destroyed a machine. A fault is logged as over when its workers have all joined, which
took 13 to 18 s after a power loss, or when its store takes a write.

**None of the three was wholly clean.** What was left in run 22 cost time and gave no wrong answer: after every ledger restarts, a sandbox
whose worker is still away cannot be called `lost` for 10.5 s, and the checker allows errors for 10. A read now waits for a verdict that is near (`845181b`),
and since run 22 it starts to wait sooner (`9a0db6f`). That was not run at this size; [the final check](../../journal/final-check.md) has it on 12 machines.

## The second round

Machines of 8 cores and 32 GiB, run with `swarmbox bench machine`. Batches are the workloads' own. A tenth is 2,800 workers, 400 to a machine, in 2 cells.

| run | workload | commit | machines | started/s | accepted in | verdict |
|---|---|---|---|---|---|---|
| 27 | `kestrel-singles`, one machine's share | `913cd92` | 2 | under 400 | 22,000 in a second | **Collapsed**, and not checked: [each CPU quota takes a lock of the whole host](../../journal/cold-slots.md), and cancelling 19,000 did not end |
| 28 | its first 30 s | after `6fe8a60` | 2 | about 365 | about 90 | **Failed**: 29% refused |
| 29 | `kestrel-faults` at 1/12 | `06a9746` | 10 | 3,336 | 69 | **Failed**: 387 programs outlived the fence by up to 0.5 s, and a machine that lost power did not rejoin, so 201 results were never read |
| 30 | `kestrel-singles` at 1/12 | `622c9b2` | 10 | 3,314 | 53 | Met every limit. **Failed**, as workers on run 29's broken machine joined late or exited |
| 31 | `kestrel-faults` at a tenth | `e726f1a` | 10 | | | **Void**: the load began before all workers had joined |
| 32 | the same | `c5fac6f` | 10 | 3,730 | 90 | **Failed**: the machine that came back started 544 sandboxes over 3 s late |
| [33](many-machines/run-33.json) | `kestrel-singles` at 1/12 | `7b13e41` | 10 | 3,322 | 44 | Passed |
| [34](many-machines/run-34.json) | `kestrel` at a tenth, 45 s hold | `7b13e41` | 10 | 3,716 | 57 | Passed, with 26,900 live on each machine |
| [35](many-machines/run-35.json) | `kestrel-faults` at a tenth | `84b1a02` | 10 | 3,729 | 86 | Passed |
| [36](many-machines/run-36.json) | `test/audit/short-cuts.json` (last in `51a2d0b`), with twelve cuts of all ledgers for 4.9 s | `f5cb8b7` | 7 | 639 | 43 | Passed, and lost nothing. Its workers' machines were only 30% busy |
| [37](kestrel.json) | `kestrel` | `64f7341` | 105 | 39,918 | 96 | Passed |
| [38](kestrel-faults.json) | `kestrel-faults` | `64f7341` | 105 | 40,494 | 123 | Passed |
| 39 | `kestrel-singles` | `64f7341` | 105 | | 17,000 in a second | **Collapsed**, and not checked |

[bench.md](../../docs/bench.md#on-many-machines) has the commands.
