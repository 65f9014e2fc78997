# The runtime became packages in layers

`worker/runtime/linux` was one package: 13,300 lines of Go without its tests, and a `process` with 119 methods. Code outside the cgroups' own file asked for their version in 19 files.
Nearly every feature had to change it, and five were being written at once. [docs/architecture.md](../docs/architecture.md) draws the result, and `test/imports` holds it.

| step | what it gained by itself |
|---|---|
| Leaves first: `kernel`, `wire`, `cgroup`, `hostdir`, `rootfs`, `scratch` | about 4,000 lines left the package |
| `cgroup.Version` | Outside `cgroup`, two places ask for the version: the flag that a helper is sent, and the layout of a sandbox's `/sys`. |
| `fence`, `pool`, `guard`, `evict`, `hostlimits`, `pulse` | 7,718 lines were left. The guard and the evictors see a sandbox through interfaces, where they had embedded `process`. |
| A `process` has nine parts | from 120 methods to 37 |
| One pool: see below | `enclosure` fell below 40 methods |
| [The meter](stalls.md) | 6,490 lines were left, with the new features' |
| `container`, `conns`, `threads`, `awake` | 5,732 lines are left |
| Parking and a timeout have their own methods | `Meter` fell from 56 methods to 39 |
| `supplies` | about 330 lines left the package, and 19 fields left the runtime's own type |

## How

A program made each move from a list of declarations. It used the type checker to export and qualify names, and to list what referred back to the old package. Those references were removed by hand, in a commit before the move.
Work that had yet to land was put through the same program before its rebase, so it did not conflict over names. That made four large moves cheaper than twenty small ones, which had been the plan.

It exported whatever any other package touched, even a mutex, and the fields that only a test used. A later pass hid most of those. `hostdir` still exports some for `dock_test.go`, which needs a whole runtime to get cgroups under v2.

## Cgroups: an interface inside, and nil for none

| option | |
|---|---|
| `Group` as an interface, with three implementations | Rejected. v1 and v2 share most of about 50 methods. And a worker with no cgroups must know it: it refuses a pause and measures no stall, so a null object that read zeros would hide that. |
| One `Group`, with a `Version` for what differs | Chosen. That has 14 methods, and a table of file names. |

## One pool

Slots, inits, containers' inits, views, bases, network namespaces and scratch disks had five containers. Views had one timer, each base had another, and inits had a sweep.
Now a slot holds its init, views and base, under the pool's one mutex and one sweep, and a `Stocker` makes all spares. It is no shorter. Three things stayed apart, by reasoning and with no measurement:

- **Network namespaces** are shared by the slots. A slot rests for 250 ms between sandboxes, so at 1,000 starts a second 250 resting slots would each hold one. Making those is what [a burst waits for](bugs/burst-waits-for-networks.md).
- **Scratch disks** are reserved when a sandbox is admitted, before its slot is chosen.
- **The forecast** of starts in images has its own goroutine. The refill rests for 200 ms before each spare while starts are late, which is just when the forecast is needed.

One thing changed: bases are now closed with their fence, and not up to 20 s later. No later fence could use them.

## What is still too large

Package `linux` is, and `test/imports` keeps it from growing. Its largest piece that could leave whole is the opening of the host, about 600 lines, whose fields nearly every file reads. What is left of `linux` is a sandbox's start, calls and end, whose parts point back to `process` and read its fields.
They show who owns each mutex, but nothing stops one from reaching into another. To move them, each needs an interface such as the evictors have.

## Code for old programs

Deleted: the ledger's decoding of labels for schedulers from before 77872e88, a moved ledger peer that gives no address, and the uids left to 0.3.0's workers. A scheduler's whole requests to a worker without `Upload` went too, and came back: the last release's workers need them during an upgrade.
Most of what the design review listed reads stored data, and stays: `Header.upgraded`, a log's workers without features, and the deletion of 0.4.0's images.
