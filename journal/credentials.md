# Credentials: who may call what, and what TLS costs

## The problem

A worker runs hostile code, so it is the node most likely to be broken into. With plain mutual TLS,
any certificate of the cluster could publish for another worker, exec in its sandboxes, or join the
ledger's Raft group. And a machine has 235 workers, whose credentials nobody wants to copy by hand.

## Choices

These were weighed, and only the chosen one was built.

| question | chosen | not chosen |
|---|---|---|
| What does a certificate name? | A role. One table (`internal/platform/rpc/access.go`) says which roles may make each call, and a call that is missing from it is refused. | Addresses: each move would need a new certificate, and an address says nothing of what its holder may do. |
| How do 235 workers get identities? | One certificate for `MACHINE-*`, where the star is digits only, so that `a` cannot act for `a-1-0`. | An authority on each machine, signing for each worker. They run as one user and can read each other's keys, so it would protect nothing more. `--worker` still makes single ones. |
| How does Prometheus get in? | With a certificate of its own. | With the client's token, which every scraped worker would then learn. |
| One port for gRPC and HTTP? | Tell connections apart once, by their first bytes. With TLS, prefer HTTP/1.1 in ALPN, so that only gRPC gets HTTP/2. | gRPC through `net/http`, which would take the hot path off gRPC's own transport. |

## What was wrong at first

- **Checking the worker's name was not enough.** The ledger checks who owns a shipped sandbox, but
  never sees the result; readers see only the result, and the ID inside it. So a worker could ship
  for a sandbox of its own a result that named another's. Found by reading the path from the
  attacker's side. Collectors now compare the two (12f5ee3).
- **A guess that a cluster could never turn TLS on,** since etcd keeps its peers' URLs. That was
  written as a refusal, and then tried: a stopped cluster comes back with TLS and its keys. The
  refusal became a test (015ed1a).
- **A scheduler that could not reach a ledger said nothing** at the default log level, which is how a
  wrong certificate would have looked (dfac529).

Six checks were each taken out in turn (the worker's name, the role table, the ID in a result, the
role on etcd's port, verifying a client's certificate, a browser's origin), and a test failed each time.

## What TLS costs

Each run had a 32-core machine to itself. Runs alternated, and are listed in order.

**Real sandboxes**, AMD EPYC, commit 6126ae0: `swarmbox bench workloads/one-host.json --scale-rate 0.5`,
with and without `--tls`. That is 2,000 creates a second, with 20 KB results. The full rate did not
hold at that commit even without TLS.

| | plain | `--tls` |
|---|---|---|
| started a second | **1,071**, 1,960, 1,960 | 1,960, 1,960, 1,960 |
| cores, everything | 11.73, 8.77, 8.98 | 9.49, 9.33, 9.14 |
| cores of schedulers, ledgers and collectors | 1.41, 1.08, 1.09 | 1.28, 1.27, 1.27 |
| p99 to accepted, ms | 1,959, 21.4, 19.9 | 28.5, 20.8, 22.2 |
| p99 to running, ms | 11,743, 153, 226 | 235, 302, 156 |

The first plain run failed: starts stalled, and it broke five of the checker's rules on time and
availability. Its CPUs waited 120 s for their host, against 2 to 11 s in the other runs, which all
passed. Leaving it out, **TLS costs about 5% of the job's CPU, and 17% of the control plane's.** The
highest rate that holds with TLS was not measured.

The parts, both ends together, in the same runs (`go test ./internal/platform/rpc -bench TLS -cpu 1`):

| | plain | TLS |
|---|---|---|
| a new connection and one call | 0.49 to 0.56 ms | 1.7 to 2.4 ms |
| a small call | 58 to 66 µs | 63 to 88 µs |
| a call of 1 MiB | 1.0 to 1.2 ms | 1.6 to 2.0 ms |

So at full size, watch how often connections are made. No run with TLS has had more than 150 workers.

**Simulated sandboxes**, AMD EPYC, commit f2deca3: `one-host-simulated.json` cut to 20 s, with
`--scale 0.5`. That is 20,000 creates a second on 150 workers, with 2 KB results. All six passed the
checker, and started 20,383 to 20,385 a second.

| | plain | `--tls` |
|---|---|---|
| CPU seconds, whole machine | 382, 359, 335 | 329, 343, 342 |
| p99 to accepted, ms | 20.6, 30.6, 17.7 | 15.1, 16.7, 16.7 |
| peak memory of 8 schedulers, MiB | 326, 323, 321 | 423, 409, 425 |
| of 150 workers | 3,795, 3,770, 3,738 | 3,907, 3,883, 3,885 |
| of 9 ledger nodes | 1,102, 1,104, 1,102 | 1,188, 1,220, 1,223 |

TLS is not faster: the first two plain runs were disturbed. Against the best plain run it takes 2% more
CPU, which is within the noise. Memory is the cost that shows: about 12 MiB a scheduler or ledger
node, and under 1 MiB a worker.

**Under faults**, real sandboxes, commit 6e2184f, once: `kestrel-faults.json --scale 0.001 --tls`
injected every fault and held all 37 rules that applied. It failed the workload's three limits on
latency (p99 to accepted 1.7 s, against 0.2 s). The machine was shared, at a load average over 140,
and there was no plain run beside it, so that says nothing about TLS either way.
