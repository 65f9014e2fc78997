# A restarted worker keeps its cgroups

**Problem.** After a crash of 230 workers on one 4-core machine, they took 10 to 18 s to rejoin, and up to
50 s with `--spare-slots=70`. A profile showed two causes, both under locks of the whole host. Each worker
removed the cgroups of every dead one before it served: 32,000 in all. Then it made its spares anew, and
each write of a CPU quota walks every cgroup that the host has.

| option | verdict |
|---|---|
| Remove them in the background | Not built. The spares would still be made, waiting for the same lock, and so would the first burst. |
| **Whoever takes a seat takes its cgroups** | Chosen. Slots are already used again from one sandbox to the next, and the same rules decide whether one may be. A quota is written only if it differs. |

Seats that nobody comes back for are swept 15 s after any worker starts, and when one stops.

Real, lean sandboxes: 230 workers of 70 slots on 4 cores of a busy 32-core machine, cgroup v1, with about 15,750 asleep
when the workers got SIGKILL. These are seconds from the restart until a scheduler lists them all with
room. Each is one run, at `be6584f` and with this change.

| | before | after |
|---|---|---|
| restarted 8 s after the kill | 13.0 | 2.2 |
| the same, with `--spare-slots=70` | not run here | 2.9 |
| restarted at once, while the sandboxes are dying | 13.2 | 4.7 |
| a first start, for comparison | 4.2, 7.0 | 3.5 to 4.0; 9.7 with 70 spares |

## Removing a cgroup was also the wait for its processes

So a worker now waits for the seat's cgroups to be empty. The old wait had a hole: if another worker was
clearing that seat, this one took the next, and could join while its last sandboxes were still dying.
Now the seat's file names its owner, who waits until it has the seat or its name is gone. If they are not
dead in 10 s it exits with an error. Without cgroups, as for most users but root, there is only the wait for the helpers.

## A wrong first try

The first version looked every 2 ms, as the removal had. Restarted at once, it took **38 s**: a removal
sleeps on a lock, but a look is all CPU, and 230 workers looking left none for the sandboxes to die with.
The pause now grows to 250 ms.
