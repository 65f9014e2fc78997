# What an idle sandbox costs

The target was 250 KB, kernel included. **It is missed by three times.** An early probe's 100 KB
cannot have counted a network namespace and cgroups, which are most of it.

Real sandboxes, 1,000 asleep in a tiny static program, on a freshly booted VM with 32 cores and cgroup
v1, at `494ae1c` (`startbench memory`, from `/proc/meminfo`; one run of each). KB each:

| | process memory | page tables | kernel stacks | slab | per-CPU | all |
|---|---|---|---|---|---|---|
| default | 56 | 68 | 32 | 412 | 186 | **758** |
| `--lean` | 57 | 68 | 32 | 205 | 80 | **445** |

On a busy machine of the same size, making 2,000 of each thing alone gave about 300 KB for a network
namespace, 100 for a memory cgroup and 110 for a CPU cgroup. Much of that is one copy for each CPU. So on
32 cores the two cgroups and two processes are over the target before any namespace is made.

## A cost that grows as the square

The same probe showed a tmpfs costing 39 KB, and an ipc namespace 50. Every superblock has a shrinker,
and every memory cgroup keeps 16 bytes for every shrinker of the host. A sandbox has one cgroup and three
superblocks (proc, tmpfs, and the mqueue inside its ipc namespace), so N sandboxes cost 48 N² bytes.
By that formula:

| live on one kernel | 70 | 1,000 | 8,000 | 16,000 |
|---|---|---|---|---|
| KB each, default | 3 | 48 | 384 | 768 |
| KB each, lean | 1 | 16 | 128 | 256 |

The table is sized by the most superblocks that the host has ever had, so it does not shrink until a
reboot. Measure memory first.

This is nothing to a machine with 70 sandboxes, and ruins a test bed with 8,000.

| option | |
|---|---|
| boot with `cgroup.memory=nokmem` | not ours to set, and the kernel's memory would go unlimited |
| one cgroup for several sandboxes | a hog would kill its neighbours |
| one tmpfs for all | this kernel has no quotas on tmpfs; and we would have to delete hostile trees ourselves. [Lean sandboxes have it now](memory-of-a-full-host.md) |
| make the network namespace at the first `socket()`, by seccomp notification | saves the most for the default, but `/proc/net` would be wrong and sockets charged to the wrong cgroup. Not built |
| **leave out what needs a superblock or a namespace** | chosen, as an option that an operator must ask for |

A lean sandbox has no `/proc`, and the filter refuses it sockets and System V IPC. It is contained as
tightly, but fewer programs run in it, so it is not the default and figures that use it say so. It also
starts faster: 8,031-8,296/s against 6,357-7,267 in the same runs.
