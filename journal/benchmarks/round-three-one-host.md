# One machine, before and after the third round

**Old** is `9eea766` and **new** is `6d3bbdd`, each under its own bench and checker. They ran alternately, three times each, and every run is here.
[The last section](#at-the-end-of-the-round) has a later commit. The machines were fresh virtual machines with 32 cores (AMD EPYC), 125 GiB and Linux 6.18, which ran nothing else.

| workload | sandboxes | old passed | new passed | nodes' CPU for a create, old | new |
|---|---|---|---|---|---|
| `stall.json` | simulated | 0 of 3 | 3 of 3 | | |
| `singles.json` | simulated | 3 of 3 | 3 of 3 | 0.70-0.73 ms | 0.54-0.60 ms |
| `one-host-simulated.json`, cut to 45 s | simulated | 3 of 3 | 3 of 3 | 0.26-0.31 ms | 0.26-0.27 ms |
| `one-host.json` | real | 2 of 3 | 3 of 3 | 1.18-1.56 ms | 1.32-1.46 ms |

In the tables below, latencies are in ms, and the columns of roles are cores in the peak phase. "Machine" is the kernel's count for the whole machine.
In most simulated runs it is below the sum of the roles, which are counted by process, so take it as a lower bound.

## A stall of every witness, simulated

    swarmbox bench workloads/stall.json --runtime simulated --report stall.json

| commit | run | verdict | started/s | refused | accept p50 | accept p99 | running p99 | schedulers | workers | ledgers | collectors | bench | machine |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| old | 1 | **failed** | 367 | 44,078 | 44,107 | 71,111 | never | 4.68 | 7.81 | 3.82 | 0.33 | 0.69 | 11.41 |
| old | 2 | **failed** | 10,386 | 4,658 | 3,352 | 5,568 | 5,297 | 6.04 | 9.01 | 5.15 | 0.51 | 1.96 | 20.78 |
| old | 3 | **failed** | 8,876 | 6,153 | 6,999 | 10,525 | 10,421 | 6.18 | 8.17 | 4.58 | 0.48 | 1.87 | 19.32 |
| new | 1 | passed | 13,968 | 0 | 32.8 | 1,046 | 901 | 5.17 | 7.60 | 6.08 | 0.57 | 2.23 | 20.19 |
| new | 2 | passed | 13,957 | 0 | 23.6 | 1,089 | 947 | 5.33 | 7.94 | 5.87 | 0.57 | 2.26 | 20.90 |
| new | 3 | passed | 13,972 | 0 | 19.2 | 1,089 | 919 | 5.26 | 7.99 | 5.72 | 0.55 | 2.18 | 20.67 |

**New** was serving again as soon as the pause ended, and lost nothing. In its worst second, 87-93% of creates started within 1 s.
Its p99 is the pause itself. Later seconds still had a p99 of up to 308 ms, on which this workload sets no limit.

**Old** had collapsed before the pause in runs 2 and 3, so those runs show that it cannot carry this load, and not what a stall costs it.
Every run broke `P3.retry-finds`, `P5.answered` and `P5.room`, and never served again. In run 1 the hypervisor withheld 6 cores on average;
that run lost 14,067 sandboxes or results and broke more rules. In the other runs it withheld 0.2-1.1 cores.

## Single creates, simulated

    swarmbox bench workloads/singles.json --runtime simulated --counters --report singles.json

| commit | run | verdict | started/s | refused | accept p50 | accept p99 | running p99 | schedulers | workers | ledgers | collectors | bench | machine |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| old | 1 | passed | 20,010 | 0 | 14.2 | 45 | 40 | 3.97 | 8.23 | 1.99 | 0.37 | 2.72 | 15.84 |
| old | 2 | passed | 20,010 | 0 | 11.9 | 31 | 28 | 3.95 | 8.15 | 1.92 | 0.35 | 2.55 | 15.46 |
| old | 3 | passed | 20,012 | 0 | 11.1 | 30 | 28 | 3.82 | 7.99 | 1.83 | 0.34 | 2.71 | 15.23 |
| new | 1 | passed | 20,009 | 0 | 10.6 | 21 | 20 | 3.03 | 5.68 | 1.85 | 0.34 | 3.33 | 12.18 |
| new | 2 | passed | 20,010 | 0 | 13.0 | 25 | 23 | 2.64 | 5.81 | 1.93 | 0.37 | 2.65 | 11.03 |
| new | 3 | passed | 20,008 | 0 | 12.9 | 34 | 31 | 3.05 | 6.51 | 2.06 | 0.37 | 3.06 | 13.33 |

For each create, as the median of the three runs, and with the workload's status reads and results included:

| | schedulers | workers | ledgers | collectors |
|---|---|---|---|---|
| CPU, µs, old | 197 | 407 | 96 | 17 |
| CPU, µs, new | 151 | 290 | 96 | 18 |
| messages sent, old | 1.58 | 1.30 | 0.13 | 0.12 |
| messages sent, new | 1.31 | 0.46 | 0.34 | 0.10 |

The ledgers' messages cannot be compared: the old count leaves out those between replicas, which etcd sent.

**Extra work with no fault.** Of 600,512 creates, the new client made 24, 13 and 30 probes and retries (the sum of the progress rows' `extra`).
Each role's `extra_work` was under 0.5 a second. Together that is less than 1 create in 6,000, against an aim of 1 in 50. Both count only work that takes a token from a throttle.

## Batches, simulated

`w45.json` is `one-host-simulated.json` with only its first phase, cut from 79 s to 45 s. It reaches 1.4 million live sandboxes, not 2 million. **The whole workload was not run.**

    swarmbox bench w45.json --runtime simulated --report batches.json

| commit | run | verdict | started/s | refused | accept p50 | accept p99 | running p99 | schedulers | workers | ledgers | collectors | bench | machine |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| old | 1 | passed | 40,699 | 0 | 14.7 | 42 | 33 | 1.29 | 8.01 | 3.12 | 0.35 | 0.86 | 12.06 |
| old | 2 | passed | 40,703 | 0 | 11.7 | 21 | 18 | 1.10 | 6.62 | 2.56 | 0.17 | 0.62 | 9.81 |
| old | 3 | passed | 40,702 | 0 | 10.9 | 23 | 18 | 1.14 | 6.96 | 2.69 | 0.17 | 0.68 | 10.67 |
| new | 1 | passed | 40,699 | 0 | 12.4 | 22 | 19 | 1.14 | 6.84 | 2.31 | 0.17 | 0.67 | 9.62 |
| new | 2 | passed | 40,698 | 0 | 13.1 | 26 | 21 | 1.19 | 7.13 | 2.48 | 0.17 | 0.67 | 9.53 |
| new | 3 | passed | 40,703 | 0 | 10.8 | 21 | 17 | 1.15 | 7.23 | 2.38 | 0.17 | 0.68 | 10.70 |

Speed is unchanged. The ledgers' peak memory fell from 4,849-4,930 MiB to 3,405-3,441.

## Batches, real

    swarmbox bench workloads/one-host.json --report real.json

| commit | run | verdict | started/s | refused | accept p50 | accept p99 | running p99 | schedulers | workers | ledgers | collectors | bench | machine |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| old | 1 | **failed** | 3,791 | 3,154 | 16.8 | 91 | 1,133 | 0.53 | 4.43 | 0.59 | 0.54 | 0.35 | 17.99 |
| old | 2 | passed | 3,896 | 0 | 10.1 | 38 | 76 | 0.34 | 3.55 | 0.45 | 0.24 | 0.26 | 15.24 |
| old | 3 | passed | 3,897 | 0 | 10.3 | 40 | 83 | 0.34 | 3.66 | 0.51 | 0.23 | 0.27 | 15.74 |
| new | 1 | passed | 3,895 | 0 | 12.1 | 41 | 391 | 0.39 | 4.59 | 0.48 | 0.24 | 0.31 | 16.93 |
| new | 2 | passed | 3,896 | 0 | 10.6 | 35 | 77 | 0.33 | 4.17 | 0.44 | 0.22 | 0.27 | 15.84 |
| new | 3 | passed | 3,897 | 0 | 11.2 | 33 | 74 | 0.34 | 4.20 | 0.43 | 0.23 | 0.28 | 16.05 |

Old run 1 refused creates between seconds 17 and 25, and missed its limits on the accepted fraction and on the p99 to running and to a refusal.
It was the machine's first run, and the hypervisor withheld 1.0 core, against 0.2 or less in the others. So 2 of 3 against 3 of 3 is not evidence of a gain.

**The workers cost more than they did:** 4.17-4.20 cores against 3.55-3.66 in runs 2 and 3, which is 0.15 ms for each sandbox. The cause has not been looked for.
The whole machine's count for a sandbox is 4.1-4.3 ms, against 3.9-4.7.

## Transports between nodes, simulated

These ran at `ffa6913`, which has two rivals to `wire`. With `calls`, each call is gRPC's own. With `stream`, a connection's calls share one gRPC stream.
The three took turns, in a different order in each round. [The journal](../../journal/transport.md#timed-again-end-to-end) has the conclusion. Memory is the sum of peak private memory.

    SWARMBOX_RIVAL=calls swarmbox bench w.json --runtime simulated --report calls.json    # or stream; unset for wire

With `singles.json` cut to 12 s (16 schedulers, 300 workers):

| transport | run | verdict | started/s | accept p50 | accept p99 | schedulers | workers | ledgers | collectors | all nodes | schedulers, MiB | all nodes, MiB |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `wire` | 1 | passed | 19,980 | 12.6 | 70 | 3.22 | 6.20 | 1.90 | 0.56 | 11.88 | 922 | 5,079 |
| `wire` | 2 | passed | 19,990 | 9.9 | 22 | 2.88 | 5.85 | 1.65 | 0.28 | 10.66 | 916 | 5,057 |
| `wire` | 3 | passed | 19,993 | 10.0 | 21 | 2.95 | 5.57 | 1.65 | 0.26 | 10.43 | 843 | 4,978 |
| `stream` | 1 | passed | 19,989 | 10.9 | 24 | 2.94 | 6.38 | 2.12 | 0.42 | 11.86 | 1,044 | 5,539 |
| `stream` | 2 | passed | 19,987 | 10.6 | 24 | 3.03 | 6.46 | 2.05 | 0.40 | 11.94 | 1,027 | 5,605 |
| `stream` | 3 | passed | 19,986 | 9.3 | 20 | 3.61 | 6.55 | 2.06 | 0.40 | 12.62 | 1,059 | 5,578 |
| `calls` | 1 | passed | 19,989 | 10.0 | 21 | 3.61 | 6.59 | 1.98 | 0.39 | 12.57 | 1,032 | 5,351 |
| `calls` | 2 | passed | 19,983 | 12.4 | 24 | 3.32 | 6.39 | 2.14 | 0.42 | 12.27 | 1,036 | 5,339 |
| `calls` | 3 | passed | 19,989 | 10.2 | 23 | 3.75 | 6.29 | 1.84 | 0.36 | 12.24 | 1,024 | 5,338 |

With `stall.json` cut to 12 s, and without its fault and its `serving_within_s` (120 schedulers, 1,200 workers):

| transport | run | verdict | started/s | accept p50 | accept p99 | schedulers | workers | ledgers | collectors | all nodes | schedulers, MiB | all nodes, MiB |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `wire` | 1 | passed | 13,958 | 78.7 | 411 | 5.85 | 8.53 | 5.97 | 0.80 | 21.15 | 2,616 | 12,795 |
| `wire` | 2 | passed | 13,972 | 14.7 | 63 | 5.15 | 7.88 | 5.55 | 0.51 | 19.09 | 2,630 | 12,745 |
| `wire` | 3 | passed | 13,928 | 16.0 | 78 | 5.39 | 7.79 | 5.58 | 0.51 | 19.27 | 2,597 | 12,748 |
| `stream` | 1 | passed | 13,365 | 80.3 | 605 | 6.27 | 7.87 | 6.43 | 0.98 | 21.55 | 4,033 | 16,022 |
| `stream` | 2 | passed | 13,942 | 26.4 | 149 | 6.31 | 7.77 | 6.25 | 0.71 | 21.04 | 4,010 | 15,941 |
| `stream` | 3 | passed | 13,959 | 25.6 | 191 | 6.16 | 7.53 | 6.13 | 0.74 | 20.56 | 4,026 | 15,986 |
| `calls` | 1 | passed | 13,954 | 35.2 | 467 | 6.45 | 7.82 | 6.48 | 0.78 | 21.53 | 4,084 | 15,022 |
| `calls` | 2 | **failed** | 13,928 | 24.6 | 146 | 6.31 | 8.00 | 6.26 | 0.72 | 21.29 | 3,922 | 14,910 |
| `calls` | 3 | passed | 13,962 | 26.6 | 166 | 6.45 | 7.85 | 6.25 | 0.70 | 21.25 | 4,001 | 14,915 |

Run 2 of `calls` broke `P5.room`: in one second it refused 378 creates though the fleet had room. Whether the transport caused that is not known.
Run 1 of `wire` came first in both series, and is its worst in both.

## At the end of the round

`557fb93` took turns with `9eea766` on one machine, and then with the baseline, `1fef8d8`, on another. Each ran under its own bench, three times, and every run is here, in order.

    jq '.phases=[.phases[0]|.seconds=20]' workloads/singles.json > singles.json
    jq '.phases=[.phases[0]|.seconds=10] | .lifetime_s={exponential:5}' workloads/one-host-simulated.json > batches.json
    jq '.phases[0].seconds=15' workloads/one-host.json > real.json
    swarmbox bench singles.json --runtime simulated
    swarmbox bench batches.json --runtime simulated
    swarmbox bench real.json --scale-rate 0.85

| workload | commit | started/s | p99 to accepted, ms | p99 to running, ms | workers' cores | the machine's | passed |
|---|---|---|---|---|---|---|---|
| single, simulated | `9eea766` | 19,888; 19,989; 19,989 | **146**; 35; 32 | 135; 32; 29 | 8.2; 8.6; 8.7 | 16.0; 16.8; 16.7 | 2 of 3 |
| | `557fb93` | 19,987; 19,987; 19,990 | 33; 27; 23 | 29; 24; 21 | 6.2; 6.0; 5.8 | 12.0; 11.2; 11.1 | 3 of 3 |
| batches, simulated | `9eea766` | 40,690; 40,724; 40,717 | 69; 50; 31 | 51; 39; 22 | 9.2; 9.3; 8.7 | 12.8; 13.1; 11.5 | 3 of 3 |
| | `557fb93` | 40,693; 40,714; 40,734 | 41; 32; 35 | 28; 25; 24 | 9.4; 9.0; 9.3 | 12.7; 11.6; 12.9 | 3 of 3 |
| batches, real | `9eea766` | 3,359; 3,362; 3,363 | 48; 46; 44 | 207; 88; 97 | 3.3; 3.1; 2.9 | 14.5; 13.5; 13.0 | 3 of 3 |
| | `557fb93` | 3,361; 3,362; 3,363 | 37; 30; 40 | 117; 73; 97 | **3.7; 3.6; 3.4** | 13.7; 13.7; 13.3 | 3 of 3 |

Single creates take about 30% less CPU. Batches cost the same, but for real workers, which take 10-17% more. The host withheld 198 core-seconds from the first turn of `9eea766`, and at most 32 from any other.

| workload | commit | started/s | p99 to accepted, ms | passed |
|---|---|---|---|---|
| single, simulated | `1fef8d8` | collapsed, and was stopped after 60 s | over 14,000 | 0 of 3 |
| | `557fb93` | 19,989; 19,987; 19,990 | 17; 22; 20 | 3 of 3 |
| batches, simulated | `1fef8d8` | 22,045; stopped; 40,163 | 26,030; over 18,000; 919 | 0 of 3 |
| | `557fb93` | 40,739; 40,757; 40,748 | 32; 30; 27 | 3 of 3 |
| batches, real | `1fef8d8` | 782; 1,504; 2,330 | 65; 222; 203 | 0 of 3 |
| | `557fb93` | 3,363; 3,363; 3,363 | 31; 33; 34 | 3 of 3 |

The host withheld 129 and 330 core-seconds from the baseline's first two turns, and at most 5 from any other.

### After the last checks

The same again, with `fb24da2`, which has the mends for the fourth check and attack. Later commits change only the port proxy and E2B's routes.

| workload | commit | started/s | p99 to accepted, ms | p99 to running, ms | workers' cores | the machine's | passed |
|---|---|---|---|---|---|---|---|
| single, simulated | `9eea766` | 19,981; 19,983; 19,982 | 67; 43; 32 | 63; 39; 29 | 8.5; 8.3; 8.4 | 16.6; 16.7; 16.4 | 3 of 3 |
| | `fb24da2` | 19,990; 19,988; 19,987 | 21; 21; 22 | 19; 20; 21 | 5.8; 5.6; 5.7 | 12.5; 11.0; 12.4 | 3 of 3 |
| batches, simulated | `9eea766` | 40,754; 40,721; 40,741 | 25; 26; 26 | 20; 20; 21 | 8.3; 8.4; 8.3 | 11.2; 11.5; 10.3 | 3 of 3 |
| | `fb24da2` | 40,730; 40,741; 40,665 | **34; 30; 41** | 27; 24; 30 | **9.1; 9.4; 9.3** | 12.2; 13.2; 13.0 | 3 of 3 |
| batches, real | `9eea766` | 3,363; 3,363; 3,363 | 39; 35; 42 | 169; 87; 104 | 2.9; 3.0; 3.0 | 13.2; 13.2; 13.3 | 3 of 3 |
| | `fb24da2` | 3,362; 3,362; 3,358 | 41; 36; 35 | 94; 84; 88 | **3.4; 3.5; 3.6** | 12.9; 13.5; 13.8 | 3 of 3 |

Single creates take about a quarter less CPU. **Batches are worse this time:** simulated workers take 10-12% more CPU, and the p99 is 4-15 ms higher. Real workers take 15-21% more.
The cause has not been looked for. The host withheld at most 14 core-seconds from a turn.

| workload | commit | started/s | p99 to accepted, ms | passed |
|---|---|---|---|---|
| single, simulated | `1fef8d8` | stopped after 60 s each time | | 0 of 3 |
| | `fb24da2` | 19,989; 19,989; 19,988 | 21; 22; 23 | 3 of 3 |
| batches, simulated | `1fef8d8` | 39,301; 40,173; 40,204 | 1,654; 858; 761 | 0 of 3 |
| | `fb24da2` | 40,713; 40,754; 40,750 | 39; 58; 25 | 3 of 3 |
| batches, real | `1fef8d8` | 2,050; 2,496; 2,605 | 217; 160; 228 | 0 of 3 |
| | `fb24da2` | 3,363; 3,363; 3,363 | 40; 87; 40 | 3 of 3 |

The host withheld 252 core-seconds from the baseline's first turn, and at most 13 from any other.
