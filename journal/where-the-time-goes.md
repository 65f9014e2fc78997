# Where the time goes, at full size

**The question.** One cell's share of `kestrel-singles.json` passes. Does the whole, and where do its time and CPU go?
At full size each scheduler talks to 24 cells, each ledger to 300 schedulers, and some machine is always starved. A cell alone has none of that, so only the full size can say.

## The first run, at `55ad7318`

252 virtual machines with 1,048 cores in all, in [kestrel-singles-wide.json](../workloads/layouts/kestrel-singles-wide.json). They were not picked. Sandboxes were real and lean, under a shared CPU limit.
[The report](runs/kestrel-singles-5/report.json) and [each machine's figures](runs/kestrel-singles-5/machines.txt) are kept.

**All 6,158,871 creates were accepted and started, 2,008,844 were live at once, and every result was read.** None was refused or lost, and the worst second started 98.9% of its offers.
**It failed all the same:** the p99 to accepted was 427 ms, against 100. One start came 4.05 s after its acceptance, three results were over 60 s late, and 7 reads of 2.5 million failed.

Phases are in seconds from the first create, but for getting ready, which is from the processes' start. The shares of time are of all the cores of the machines named.

| phase | took | the limit, and how it is counted | half done; 90%; the last | computing | sending | on disk | stolen | idle | why the last were last |
|---|---|---|---|---|---|---|---|---|---|
| Getting ready: 160 workers' machines make 13,000 slots each | 106 s | not counted, as it is before the job | 23; 28; 106 | | | | | | Slower machines. The last three had 47 to 62% stolen, and the median 9% |
| Launch, 40,000 a second: workers' machines | 79 s, on 408 cores of all roles | 79 s, since the load is open-loop, on 60 cores, at the floor of 1.5 ms a create | all within 2 s of the last offer | 38% | 4% | 1% | 14% | 42% | |
| the same: schedulers and load | | | | 21% | 9% | 0% | 23% | 48% | |
| the same: ledgers and witnesses | | | | 23% | 11% | 1% | 16% | 48% | |
| the same: collectors and stores | | | | 27% | 8% | 1% | 14% | 50% | |
| Hold, 25,000 a second: workers' machines | 120 s, on 443 cores of all roles | 120 s, on 38 cores | 199.5; 199.6; 199.7 | 43% | 5% | 2% | 12% | 39% | No tail |
| Cancel: workers' machines kill 2 million | 22 s, from 201 | 0.6 s, at the floor of 0.2 ms a kill on 640 cores | 209; 211; 223 | 34% | 5% | 0% | 12% | 49% | Slower machines: the last two had half stolen |
| The last results: 24 cells | 36 s, from 201 | that, and one round trip | 224; 224; 237 | 20% | 7% | 0% | 11% | 62% | 23 cells waited for the slowest workers' machine. The last had a slower machine of its own |
| **The whole job** | **237 s** | **200 s** | | | | | | | |

| one request, from when it was due | typical | slowest 1% | slowest 0.1% | worst |
|---|---|---|---|---|
| to accepted | 47 ms | 427 ms | 832 ms | 2.2 s |
| to running, by two machines' clocks | 116 ms | 559 ms | 1,089 ms | 4.6 s |
| from an exit to its result being read | 1.5 s | 27 s | 45 s | 61 s |

**Method.** Each machine read its kernel's counters every second. *Sending* is interrupts and the network's tunnel, and leaves out the programs' own calls to send, which count as computing. *On disk* is `iowait`.
The rows of the cancellation have the shares from 199 to 224 s, which is past the 90% mark. *Idle* is mostly waiting for the next offer; in the cancellation it is [waiting for a turn to kill](full-size.md#turns-to-kill).
The floors are inferred from a profile of the kernel's own part of a create and a kill. Clocks were not set. At least one load machine's seems to have been 0.4 s behind, so the times to running are too long by some unknown part.

**So the job's time is within 1.2 times its limit, and its CPU is 6.8 times the floor.** Of the launch's 408 cores, workers' processes had 114, and the rest of their machines about 160: inits, programs and the kernel.
The load and its observers had 32, schedulers 20, ledgers 18, and collectors with their stores 18.

### What made the slow requests

| cause | evidence | what follows |
|---|---|---|
| Every machine waits for its hypervisor | The median machine had 9 to 20% stolen, by role. The generator alone was 62 ms late at the p99, before it sent anything. In the best cell 6% of creates took over 100 ms | A create crosses six machines. Less work on each is the only lever that we have on that |
| All clients kept to a starved scheduler | Cell 0's had 65% stolen for 100 s. That cell had 55% of all creates over 1 s, while 276 schedulers had no creates | [Clients pass over a slow scheduler](slow-schedulers.md) |
| One cell's two collectors and its store shared a starved machine | With 70% stolen it had 0.8 of a core, and needed 1.1. It stored 2 to 8 MB a second, not 15, with 500 retransmissions a second | A starved collector's rate must fall only in proportion. The layout should also keep a cell's collectors apart |
| Starved workers' machines | The three worst had half of their creates over 100 ms, but placement gave them a fifth to a third of a share | Little: they had 2% of the slow creates |
| A starved ledger leader | It had 40% stolen for 25 s, and an election came in the cancellation | The 7 failed reads |

**Wrong guess:** that the losses of the earlier full-size runs would come back in some form that one cell had hidden. None did, though 4,276 renewals were late, and the shortest lease left was 3.1 s.

## The second run, at `c4bde29f`

**The question.** A create now costs a workers' machine a quarter less, clients leave a slow scheduler, and a slow collector's rate no longer collapses. Each was shown on one machine. Is that enough?
And what is the test bed's own floor for a create? Each machine also times bare round trips to six others, eight times a second, after setting its clock by the first machine's.

The layout was the same, on new machines. [The report](runs/kestrel-singles-6/report.json) and [each machine's figures](runs/kestrel-singles-6/machines.txt) are kept.
**Nothing was refused or lost, and every promise held. It failed on one limit: the p99 to accepted was 166 ms, against 100.**
Its machines were also quieter, with a median of 5 to 13% stolen, so the build's part of the gain is not separated from theirs.

| phase | took | the limit | half done; 90%; the last | computing | sending | on disk | stolen | idle | why the last were last |
|---|---|---|---|---|---|---|---|---|---|
| Getting ready, now with an init for each slot | 83 s | | 35; 44; 83 | | | | | | Slower machines: the last had 36% stolen, and the median 3% |
| Launch: workers' machines | 79 s, on 335 cores of all roles | 79 s, on 60 cores | all within 0.6 s of the last offer | 28% | 4% | 1% | 8% | 59% | |
| the same: schedulers and load | | | | 21% | 9% | 0% | 18% | 53% | |
| the same: ledgers and witnesses | | | | 22% | 11% | 1% | 11% | 56% | |
| the same: collectors and stores | | | | 23% | 7% | 1% | 7% | 63% | |
| Hold: workers' machines | 120 s, on 364 cores | 120 s, on 38 cores | 199.02; 199.04; 199.05 | 32% | 5% | 1% | 6% | 56% | No tail |
| Cancel: workers' machines, with shares from 199 to 213 s | 12 s, from 201 | 0.6 s | 208; 211; 213 | 71% | 5% | 1% | 4% | 19% | Not theft, of which the last had 4%. They are busy, or wait for turns to kill |
| The last results: 24 cells | 13 s, from 201 | that, and one round trip | 213.0; 213.3; 213.6 | 21% | 8% | 0% | 5% | 65% | They wait for the workers |
| **The whole job** | **214 s** | **200 s** | | | | | | | |

| one request, from when it was due | typical | slowest 1% | slowest 0.1% | worst |
|---|---|---|---|---|
| to accepted | 31 ms | 166 ms | 395 ms | 1.3 s |
| *its limit: the same four round trips, bare* | 19 ms | 102 ms | 202 ms | |
| *two bare round trips, with no witnesses* | 7 ms | 49 ms | | |
| to running | 30 ms | 171 ms | 403 ms | 1.5 s |
| from an exit to its result being read | 1.4 s | 2.3 s | 5.2 s | 9.7 s |

**The bare figure** adds round trips drawn from about 150,000 that a small Python program timed during the load: client to scheduler, scheduler to worker, worker to witness, and the slower of two between witnesses.
One takes 3 ms, and 30 to 43 at the p99. The sum has no disk, no batching and no late generator, and it takes the draws to be independent. It has no hedging either, which can beat it. The probe shares its machine's CPUs with the load.

**What stands in the way.** A create is within 1.7 times the bare path at the median and at the p99, and on these machines the bare path itself misses 100 ms. The generator alone was 51 ms late at the p99.
So less CPU is unlikely to be enough. 3.0% of creates took over 100 ms, and they were uneven by cell: the median cell had 1.4%, but two cells had 21% and 12%, and the next two 6%.
Each of those pairs shares its three machines of ledgers and witnesses. That points to a slow witness, though their stolen time is not the highest, and we did not trace it.
The levers that remain are to move a seat off a slow machine, to keep witnesses off the ledgers' machines, and to take a round trip out of the claim.

CPU is still 5.6 times the floor in the launch. The cancellation takes 3.4 ms of the workers' machines' CPU for a kill, with the observers' work, against 0.2. It is now the only phase in which machines are busy.

## The third run

**The question.** With [each role on machines of its own, and earlier hedges](tail-of-accept.md), two cells had a p99 of 76 ms to accepted. Does the full size stay under 100 ms, with 24 cells and its worst machines?
And does it start 95% of every second as six machines die at the peak? Two cells lose no seat and leader at once, and have no fleet that is 98% full.

### Two attempts never began

Both had the same 256 machines, at `3708764b`, and together cost 263 core-hours. [In the first](runs/kestrel-singles-7/progress.txt), 142 of the 144 workers' machines were ready within two minutes, and two were not after five minutes.
We took those for bad machines, replaced one, left the other out and began again. That was a wrong guess: a third machine then did the same, though it had been ready in 39 s the first time.

Each of the three made 50 inits a second and not 400, with twenty or more times as much system time as user time, and used about 2.7 GB more memory than its neighbours. The two that we have counters for had a third or more stolen in their first 20 s.
2.7 GB is 13 MB for each of 208 workers, which pointed to something that they should have shared.

**The cause.** A host's workers share one set of BPF programs, which the first makes under a lock. So that a stopped worker could not hold up the rest, each waited 5 s and then made its own.
When the first was merely slow, they all gave up together, and every wake-up, signal and allocation of the host then ran up to 208 sets. That lasts as long as the workers do. 77872e88 has the same wait.

**The mend.** Each further 5 s opens one more turn, which one worker takes, and a worker that finishes second drops its set. Waiting with no bound would have let a stopped worker hold up a host.
Four machines of 4 cores started 208 workers each, while a real-time program took three quarters of every core for the first 25 s:

| | sets, among 60 workers | all inits made | system time once ready |
|---|---|---|---|
| before | 15; too slow to count | after 85 s; two fifths after 108 s | 0.7 cores; not ready |
| after | 1; 1 | after 55 s; 50 s | 0.5; 0.6 cores |

Earlier runs had machines that were slow to get ready, and then slow throughout. We blamed the hypervisor, and some may have had several sets. We did not count them.

### It passes, at `a9512580`

It had 256 new machines with 1,048 cores, in [kestrel-singles-apart.json](../workloads/layouts/kestrel-singles-apart.json). None was picked or replaced. [The report](../docs/benchmarks/kestrel-singles.json) and [each machine's figures](runs/kestrel-singles-8/machines.txt) are kept.
**Every limit and promise held, with a p99 of 95 ms to accepted.** The method is as above. A workers' machine has done its cancelling when 98% of its programs have gone.

| phase | took | the limit | half done; 90%; the last | computing | sending | on disk | stolen | idle | why the last were last |
|---|---|---|---|---|---|---|---|---|---|
| Getting ready: 144 machines make 14,600 slots and inits each | 97 s | | 37; 49; 97 | | | | | | Slower machines: the last three had 40 to 43% stolen |
| Launch: workers' machines | 79 s, on 344 cores of all roles | 79 s, on 60 cores | all within 1.2 s of the last offer | 33% | 5% | 1% | 8% | 54% | |
| the same: load | | | | 20% | 9% | 0% | 9% | 63% | |
| the same: schedulers | | | | 27% | 12% | 0% | 12% | 48% | |
| the same: ledgers | | | | 17% | 9% | 0% | 12% | 62% | |
| the same: witnesses | | | | 13% | 6% | 2% | 8% | 70% | |
| the same: collectors and stores | | | | 21% | 6% | 1% | 11% | 62% | |
| Hold: workers' machines | 120 s, on 373 cores | 120 s, on 38 cores | all within 1.2 s of the last offer | 35% | 5% | 1% | 7% | 52% | |
| Cancel: workers' machines, with shares from 199 to 226 s | 23 s, from 201 | 0.7 s | 210; 213; 224 | 64% | 4% | 1% | 5% | 26% | Two of the last three had a third stolen. The other had 3%, and was 82% busy |
| The last results, counted by results and not by cells | 25 s, from 201 | that, and one round trip | 207; 211; 226 | 15% | 5% | 0% | 10% | 70% | They wait for the workers |
| **The whole job** | **226 s** | **200 s** | | | | | | | |

| one request, from when it was due | typical | slowest 1% | slowest 0.1% | worst |
|---|---|---|---|---|
| to accepted | 20 ms | 95 ms | 242 ms | 0.7 s |
| *its limit with no hedges: three bare round trips* | 14 ms | 114 ms | 369 ms | |
| to running | 21 ms | 91 ms | 215 ms | 1.2 s |
| from an exit to its result being read | 1.4 s | 2.2 s | 4.2 s | 6.4 s |

The bare figure adds draws from 198,000 round trips over UDP during the load: client to scheduler, scheduler to worker, and the slowest of three to witnesses. One took 2.7 ms, and 42 at the p99. A lost probe counts as a second.

**The job's time is 1.13 times its limit, and a create is 1.4 times the bare path at the median.** At the p99 the hedges beat the bare path, for 1.05 offers a create.
The layout, the hedges and the mended BPF programs came together, and these machines had about as much stolen as the second run's. We cannot say what each gained.

**What stands in the way.** The generator alone was 51 ms late at the p99, so over half of that limit is spent before a create is sent. One more pass is not assured: the first minute's p99 was 103 ms.
CPU is still 5.7 times the floor in the launch, and workers' machines have 215 of the 344 cores. The cancellation is bound by their CPU, and its tail by their theft.

**The second question is unanswered.** The two failed starts took the machine time that was meant for the run with dying machines.
