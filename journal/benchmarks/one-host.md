# One machine

    swarmbox bench workloads/one-host.json [--scale F]
    swarmbox bench workloads/one-host-simulated.json --runtime simulated [--scale F --cells N]

**Both workloads meet their limits on machine A, with little to spare for real sandboxes. On B neither does
dependably.** [The journal](../../journal/one-host-speed.md) says why.

Both are virtual machines with 32 cores and one ext4 disk. A runs Linux 7.3, had been up for hours, and had a
little other work. B runs Linux 6.18 and was freshly booted for each series (B1, B2). Its hypervisor kept its CPUs
waiting: "withheld" is that wait over the run's length, in cores. `--scale` adds workers with the rate, since these
fleets are nearly full. Every run of full length is here, but for two simulated ones that were stopped early for profiles.

## Real sandboxes

The limits are 99.9% accepted, and at the p99 100 ms to accepted and 1,000 ms to running. This seed offers
3,907 a second, so about 3,895 started is all of them.

| machine | commit | scale | started/s | accepted | p99 accepted, ms | p99 running, ms | withheld | limits |
|---|---|---|---|---|---|---|---|---|
| A | `cef8de2` | 1 | 3,896 | 100% | 30 | 252 | | met |
| A | `cef8de2` | 1 | 3,897 | 100% | 29 | 255 | | met |
| A | `cef8de2` | 1 | 3,889 | 100% | 33 | 238 | | met |
| A | `cef8de2` | 1.1 | 4,232 | 98.5% | 43 | 496 | | **missed** |
| A | as `13b1656` | 1 | 3,895 | 100% | 22 | 166 | | met |
| A, beside other load | `f201511` | 1 | 3,684 | 94.6% | 34 | 662 | | **missed** |
| A | `f201511` | 1.1 | 4,181 | 98.0% | 34 | 467 | | **missed** |
| A | `f201511` | 1.2 | 3,850 | 81.9% | 42 | 682 | | **missed** |
| B2, first run | `f201511` | 1 | 3,338 | 85.8% | 65 | 832 | 1.7 | **missed** |
| B2 | `f201511` | 1 | 3,498 | 90.0% | 61 | 717 | 2.0 | **missed** |
| B2 | `f201511` | 1 | 3,711 | 95.2% | 52 | 841 | 1.2 | **missed** |
| B2 | `f201511` | 1.1 | 3,541 | 83.1% | 63 | 858 | 2.1 | **missed** |
| B1, first run | as `0d758a4` | 1 | 3,789 | 97% | 61 | 588 | 0.3 | **missed** |
| B1, under a profiler | as `85b4603` | 1 | 3,776 | 97% | 73 | 636 | 0.4 | **missed** |
| B1, more threads | as `85b4603` | 1 | 3,839 | 99% | 43 | 496 | 0.4 | **missed** |
| B1 | before `85b4603` | 1 | 3,222 | about 81% | over 5,000 | over 5,000 | 1.8 | **collapsed** |

"As" is a trial build with the same changes. `f201511` allowed 96 starts in flight, which `cef8de2` undid;
**`cef8de2` has not been run on B.** No sandbox was lost in any run. The collapse broke promises to answer (P3, P5);
the other misses broke only the workload's limits on speed.

The most that was started, with some refused, was 4,300-4,700 a second (A, 12 s runs), against the bare runtime's
7,000 on B and 5,100 on A when it was busy. The whole job takes 16-21 cores, of which the nodes take 6-7.

![Latency of real sandboxes, machine A](one-host/real-latency.svg)

## Simulated sandboxes

Timers stand in for processes; all else is real. Every create was accepted and the checker passed in every
run. The limit that was missed is 100 ms to accepted.

| machine | commit | scale, cells | started/s | peak live | p99 accepted, ms | cores | withheld | limits |
|---|---|---|---|---|---|---|---|---|
| A | `f201511` | 1, 5 | 40,472 | 2,026,060 | 37 | 18.8 | | met |
| A | `f201511` | 1.5, 3 | 60,118 | 3,006,210 | 79 | 20.3 | | met |
| B1 | as `85b4603` | 1, 5 | 40,471 | 2,026,074 | 95 | 20.8 | 0.2 | met |
| B2 | `f201511` | 1, 5 | 40,466 | 2,026,243 | 454 | 20.2 | 2.3 | **missed** |
| B2 | `f201511` | 1, 5 | 40,460 | 2,025,484 | 145 | 18.9 | 3.3 | **missed** |

Nothing above 60,000 a second was tried. At that cost for each sandbox, the aim of 100,000 would need 34 cores.

![Latency of simulated sandboxes, machine A](one-host/simulated-latency.svg)
![Live simulated sandboxes, machine A](one-host/simulated-live.svg)

## On the later code

`9a0db6f` and `bc99308`, which reads results [in a stream](../../journal/catching-up.md), took three turns each on one fresh 32-core AMD EPYC machine.
A turn ran these three workloads, the herd with `--runtime simulated --view-delay 1s`. No difference shows through the hypervisor's noise.

| commit | withheld | `one-host`, real: started/s | accepted | p99 accepted, ms | `overload`, real: refuse p99, ms | `herd`, simulated: attempts | p99 accepted, ms |
|---|---|---|---|---|---|---|---|
| `9a0db6f` | 1.2 | 2,841 | **73%**, and broke `P5.room` and `P12.no-stall` | 85 | 12 | 1.07 | **347** |
| `bc99308` | 0.5 | 3,627 | **93%** | 64 | 11 | 1.06 | 245 |
| `9a0db6f` | 0.2 | 3,897 | 100% | 42 | 12 | 1.05 | 240 |
| `bc99308` | 0.1 | 3,897 | 100% | 32 | 10 | 1.04 | 217 |
| `9a0db6f` | 0.7 | 3,896 | 100% | 31 | 12 | 1.06 | **423** |
| `bc99308` | 0.7 | 3,748 | **96%** | 55 | 13 | 1.07 | **255** |
