# Stopping, readiness and upgrades

An operator stops a worker with `systemctl stop`, or Kubernetes does, and both send SIGTERM. That killed the worker's sandboxes. Only `swarmbox drain` lost nothing,
and no service manager knows to call it. Only schedulers said whether they were ready, so a rolling restart of the ledgers meant reading logs.
All figures here are of real sandboxes.

## Signals

SIGTERM now begins the same drain as the API's. What was left to choose was how to stop without one.

| option | verdict |
|---|---|
| A second SIGTERM stops at once, as in many servers | No. Anything that signals both `fleet` and its workers, such as a kill by name, gives each worker two, since `fleet` passes its own on. Sandboxes would be lost by accident. |
| Local clusters set `--drain-timeout 0` | No. A worker of `swarmbox up` would then behave unlike a deployed one, in the place where people try it. |
| **SIGINT stops at once, and SIGTERM may come any number of times** | Chosen. Ctrl-C does what it did, and `up`, the bench and the tests send SIGINT. |

Neither of the first two was built. The default timeout is the sandboxes' default timeout and five minutes. A worker with no lease gives its drain up at once:
it has no sandbox, and when a whole cluster is stopped its ledger is not coming back. Its exit code says whether its disk is still needed.

Schedulers and collectors do not drain. Clients and workers already repeat their calls elsewhere, and that is tested by killing them.
It costs a little: when two schedulers out of two were restarted within a second, that second's slowest creates took 0.46-0.55 s, against 10 ms.

## Readiness

Each role gives one function to `/readyz`, made of state that it already had. The question was how a kubelet, which has no certificate, reaches it.

- **Letting callers without a certificate into the metrics port** would expose a ledger's HTTP parser and its 64 connections to anyone.
- **A plain port of its own** would do the same, with another flag.
- **`swarmbox ready`, with the node's own certificate**, was chosen. It runs as an exec probe, and is also what a person needs between two restarts.

## The rolling restart, under the checker

The bench's fault `restart` is logged as a crash for ledgers, collectors and schedulers, and as something that excuses nothing for workers.
These are runs of *rolling-restart* on one 32-core machine, which restart 11 nodes in 31 s.

| from | into | accepted | lost | verdict |
|---|---|---|---|---|
| 51a2d0b, before the change | 038a2cb's code, before a rebase | 2,741 | 118 | fails, as it should |
| 61eb418's, likewise, with TLS, twice | the same | 2,741 | 0 | passes |
| the same build, twice | | | 0 | passes |

A worker's restart took 6 s, of which 5 were its last sandbox. With ten such clusters on the machine it took 9-25 s, and even a worker that did not drain took 23 s to exit.
The likely cause is the removal of its cgroups, behind everyone else's; I did not confirm it. Those ten runs were cut off by my own time limit, with no verdict.
So the scenario demands only that the load lasts until the second worker is stopped.

## The document on six machines

The code blocks of [operations.md](../docs/operations.md) were cut out of it by a script, and run on six fresh machines: five of one core, and one of two for the operator, the load and SeaweedFS over HTTPS.
Each of the five booted a minimal Debian in namespaces, with systemd as its first process, and ran the shipped unit and settings. The cluster began on 61eb418, and was upgraded to 828b47f under load.

All 22 nodes were restarted in 23 s. Of 882 single creates, at 12 a second, all were accepted and all results were read. The checker found 34 rules kept and none broken.
A control machine took 0.4-0.8 s to restart, and a worker machine 4-6 s. That is a light load, which shows the steps and not their cost at scale.

Three things differed from the text. `ssh` and `scp` were stand-ins that made each machine's copies on that machine. The binary was built beforehand. The workers had one more flag, for the checker's root.
One thing was wrong in it: just after every node was ready, a cell still said `witnesses catching up`. It served creates all the same, and the text now allows a few seconds.

## Versions

I expected the greeting's version to keep old nodes out, and tried 9eea766 (0.2.0) against the present build to read the error messages.

| | before | now |
|---|---|---|
| an old worker and collector call a new ledger, with TLS | **They joined, and the worker became a witness.** The old greeting was still accepted from any holder of a certificate, for the sake of one test's attacker. | Refused. The old worker logs that the other end does not speak its protocol. The exception is gone, and the attacker greets as nodes do. |
| the same without TLS | `handshake: EOF` | The same message |
| a new node calls an old one | `handshake: EOF` | It says that the other may be older. A later protocol is named, since a node now answers any version's greeting with its own. |
| a new ledger on an old directory | refused, and unchanged | the same |
| an old ledger on a new directory | **It starts as an empty cell**, beside the new log | The same, since 0.2.0 cannot be changed. The documents warn of it. |

## The image and the chart

The Dockerfile used to compile in one public image and copy into another, and had never been run. It now only copies the static binary onto a base, which is an argument,
so the test can build it on a Debian made on the spot. It runs under runc, since crun refuses hosts with both versions of cgroups.

The chart's choices come from reading, since there was no Kubernetes to try them on:

- **Each ledger replica has a Service of its own.** A pod's DNS name can point to its last address for 30 s. All three replicas restart within that, and a lease is 8.4 s.
- **Ledgers start in parallel**, because with no leader none is ready until all have answered.
- **Workers are a StatefulSet for each cell**, and not a DaemonSet, because their names must match a certificate and their disks a cell.
- **Workers mount the machine's `/dev`**, because a container's own is a copy that gets no new loop devices.

Helm takes 60 s to build on 32 cores, and 6 minutes of CPU, so `make test` builds it beside SeaweedFS. The chart's tests then take 5 s.

## Before 0.5.0

A model that wrote none of the code built three earlier releases, and ran each with real sandboxes and TLS on four cores of a busy machine.

**Stored data.** Each release filled a cluster, whose nodes were then all killed, the collectors first. This one started on the same directories and store.
An image's files were compared by content, mode, owner, time, links and attributes, but `/usr` only by content, and not `/etc` itself or files that a sandbox is given, such as `/etc/hosts`. That was done twice: on the old workers' caches, and with empty ones.

| what had been stored | 126b900 | 687ab01f | 77872e88 |
|---|---|---|---|
| results, with their files and labels, of which 30 were only in spools | 110 | 122 | 122 |
| keys that gave the same ID, with 8 of live sandboxes, which reached the feed as `lost` | 118 | 130 | 130 |
| a feed, from its start and from an old cursor | whole | whole | whole |
| a pulled image | the same, once converted again | the same, with its registry down | likewise |
| snapshots: a live sandbox's, a grandchild whose parent had been deleted, one at exit, a tenant's, and one in the added cell | | 5 | 5 |
| built images, by digest, by tag, and by a tenant's tag | | 3 | 3 |
| a deleted snapshot and a removed tag | | stay so | stay so |
| a tenant's token, cap and walls; an added cell; a paused run | | kept | kept |
| new snapshots on old snapshots and builds, with `end` and without | | 4 | 4 |

Nothing was lost or changed. With its registry down, 126b900's image got 429, as the changelog warns. Workers and sandboxes were killed with no power cut, so unsynced writes were not at risk.

**Under load, from 77872e88.** `make test-upgrade` restarted all 11 nodes. Of 4,774 creates all were accepted, and all their results were read. 37 rules held and none broke.
A first run was cut off by the tester's own time limit, just after its load and before any verdict.

The changelog's order was then followed on three ledgers, two collectors, two schedulers and four workers, with 6 s between nodes. The Python SDK and the command line were 77872e88's throughout, and for 20 s afterwards.

| in use | done, with no error or rerun |
|---|---|
| jobs, half of them in an image | 1,536 |
| two chains of snapshots and forks, checked against [a model of their files](../test/images/testdata/model.py) | 186, and each again from the store alone |
| files and trees of up to 20 MiB, in and out | 292 |
| commands of 3 s, each run once with all its output | 38 |
| the command line's `run`, `exec`, `snapshot`, `pause`, `resume`, `kill --run`, `images rm` and `build` | 36 rounds |

Every node exited with 0, and a worker's drain took 6 to 9 s. Not run: an upgrade side by side from 77872e88, a store in S3, and new clients against old nodes.
