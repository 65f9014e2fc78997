# Groups of services

**The problem.** About one in seven of Harbor's benchmarks, and half of its cookbook, need Docker Compose, and we refused it. It was the largest gap that a model found when it tried Swarmbox as a new user.

## One sandbox, made of ordinary ones

| option | why, or why not |
|---|---|
| Several creates that the client ties together | Each has its own key and ticket, so a retry can start half a group, and two half groups can fill a worker. The loss of one would reach the trainer as the others' wrong answer. |
| One init with several roots | Limits, verdicts and images would all become lists in the helper and the meter. |
| **One create, whose worker starts a sandbox for each service** | Ledgers, witnesses and verdicts do not change. `worker/group` is a `runtime.Process` over others, and is tested in simulated time. |

The runtime gives a group only a *site*: namespaces on a bridge, and one scratch disk. An ordinary start pays one look in its context and one flag on the wire.

`Start` has 18 s, and health checks can take minutes. So it returns once the services that depend on nothing run, or after 250 ms, and calls wait for the rest.

**The timeout is the main service's.** Giving each service the same one was wrong on paper: the main one's is extended by its stalls, so a database would have died under a program that still had time.

**A verdict looks at every service.** A test fails when its database was killed by the host, or starved. So each command's exit asks the others, and is lost or unscorable if they were. What it costs is in the table below, as the next command.
The price is that a service can starve its own neighbour. That is [mended for disks, and not for CPUs](stall-count.md#stalls-that-spoiled-sound-trials).

**A model that read the code found two ways to a wrong verdict,** and both are mended.
A main program could spoil a health check, its own or another's, and so turn its result into `failed_to_start`. It now starts last, and nothing fails to start after it.
And commands compared a neighbour's *longest* freeze so far, which hid every later and shorter one. Each now watches the others from its own start.

## Speed

From the call to create until the first command's exit, through the Go client, with cached images. One worker on four cores of a machine whose load was 40 to 50; 30 of each, in turns.

| | median | p90 | worst | the next command |
|---|---|---|---|---|
| one plain sandbox in an image, as the control | 12 ms | 18 | 42 | 5.1 |
| three services | 25 ms | 35 | 37 | 5.4 |
| three, with a volume | 31 ms | 44 | 59 | 5.7 |
| sixteen | 105 ms | 137 | 153 | 6.8 |

The aim was 100 ms for three, so nothing was tuned. Ten clients ran 100 groups of three with a volume in 2.8 to 3.3 s, three times, and the worker's descriptors stayed level.
Each service costs about 6 ms more. Links are made one at a time, and each service starts a helper for its gateway; those are the places to look.

## The network

A prototype compared three ways, for three services.

| | the worker's CPU | why, or why not |
|---|---|---|
| One shared loopback | 5 ms | An agent sees a judge's private ports, and two services cannot both have port 80. |
| A bridge | 8 ms | Datagrams to unused addresses took entries in the host's one table of neighbours. |
| **A bridge, and each service's own gateway** | 14 ms | Its firewall closes that hole, and gives `networks` for one rule a peer. Its resolver answers programs that skip /etc/hosts. |

The prototype's bridge was in the first service's namespace. It has one of its own now, so that no service is special and any can be stopped.

## Volumes

A tmpfs would charge a database's files to its memory. The main service's disk may come last and go first. So volumes have a scratch disk, which each init mounts with its own map of owners.
A root's overlay reports a failed write for free. A plain ext4 does so only to `syncfs`, so a command in a group with volumes ends with one.

*Wrong guess:* that an init could reject a mount as a program's start does. The init then ends, which the runtime took for the host's doing, so a link from a mount point into /proc lost the group. A test found that.

## Health checks are not hurried

The first design tried a check every few milliseconds at first, to save the 2 to 30 s that tasks wait. It was dropped before it was built: the PostgreSQL and MySQL images briefly run a private server while they set up,
and the usual checks pass on that. Tasks count on Docker's interval to miss it.

## The parser is a program of its own

compose-go was first linked into `swarmbox`. `GODEBUG=inittrace=1` showed what every process then did as it started: 2.2 MB allocated, 1.7 MB of it by its JSON Schema library, in 20 ms or more on a busy machine. The binary grew by 4.8 MB.
A machine runs a thousand workers, so it became `swarmbox-compose`. That also keeps it out of schedulers, where a file could name any of the host's. Reading a public task with it takes 0.1 to 0.3 s.

## Public tasks

Of the 19 Compose files in Harbor's cookbook and adapters, 15 become groups. Two needed their templates filled in first.

| refused | for |
|---|---|
| cybergym | `NET_ADMIN` |
| discoverphysics | `read_only`, `cap_drop`, `security_opt` |
| frontier-cs-algorithm | `privileged`, `ulimits` |
| osworld | `NET_ADMIN`, `devices`, an external volume |

**None was run on its published images,** which are on registries that the test machine cannot reach. These ran under Harbor 0.26 with their own Compose files, servers, solutions and tests.
Each `FROM` named a stand-in, a Debian 12 with the packages and wheels that they install, and two scripts' Python 3.12 became 3.11.

| task | oracle | an agent that does nothing |
|---|---|---|
| The cookbook's multi-container, simulated-user and computer-use-ubuntu | 1 | 0 |
| Its mcp-tools | 1 with `mcp` below version 2, whose client its solution uses. One earlier run was spoiled as starved, beside other tests. | 0 |
| ContractBench's 33, with a shared network, two volumes and a separate verifier | 1 each | 0, on the one that was tried |
| One of KUMO's | Its test passed and wrote 1. Harbor then refused the task's `reward.json`, which has text in it. | 0 |

**Not tried:** computer-use-windows, which needs a paid service; and clbench, cooperbench, financeagent, gaia2, ml_dev_bench, swelancer, tau3-bench and textarena, which need their own images or downloads, or a model's key.

## Files as people write them

A model that had not written the parser gave it 101 variants of Compose and variable files, and 29 odd files. Encodings and line ends held, but for a `.env` with bare carriage returns, which is read as one line.
Three faults are mended: a bind inside another was not shared if it did not exist yet, a `tmpfs` dropped `ro`, and a build from a URL was taken for a path. An `env_file` of `/dev/zero` still takes all the client's memory.
