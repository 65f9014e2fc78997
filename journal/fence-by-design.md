# A fence ends the programs first

**Problem.** A crowded, busy host took up to 2.7 s to kill its sandboxes. We [took an estimate of that off the lease](fence-on-a-full-host.md), three times over, and
it was still late, while the shorter lease lost sandboxes to a cut of 5 s. The two promises left no room between them for any estimate.

The fence killed one pid namespace, and so programs and inits together. A program's exit costs about 0.09 ms. Its init's costs several times that, under locks of the whole
host. But the inits of 100 workers weigh 100 times as much as all the programs. So what the promise is about came last.

## Options

| option | verdict |
|---|---|
| Freeze or stop the programs | Quick, but they are not dead, and the check asks whether they are. Not built. |
| Make the programs real-time | Refused in a cgroup with no real-time budget. Moving each out takes `cgroup_mutex` and a lock on every fork. Not built. |
| Kill everything as before, with the programs' weight raised | A program that outlives its init is left to clear the mounts away, before it lets go of its files. Not built. |
| **The holder kills the programs alone, at the highest weight, and the namespaces later** | Chosen. |

The holder is now awake for the deadline, at real-time priority. It closes a pipe, by which inits know that what they see next is no result. It kills what each cgroup lists, and raises the weight of
the sandboxes' cgroup 256 times until they are dead. A host's holders share a lock, and the last puts the weight back. If a holder cannot run, the kernel kills it 200 ms later, and the fence is the old one.

We had turned down raising the weight, as it might cost other workers their leases. It lasts for milliseconds if one worker is fenced, and never more than 1.3 s.

## Measured

`startbench fence`: real lean sandboxes, 100 workers with one deadline, and three spinning programs a core, on pinned cores of a busy 32-core machine. Times are until the last program was dead, in ms.

| | 4,200 on 4 cores | 5,000 on 2 cores |
|---|---|---|
| before, `16ef1dc` | 2,825 | |
| read the cgroups until they are empty; kill the inits too after 250 ms (`6e2ab57`) | 497, 372, 298 | 6,159, 5,120 |
| read them once and wait on pidfds; the holder has a higher priority until it has put off its backstop | | 525, 766, 624 |
| **and leave the inits for 900 ms** (800 in `000a0f0`) | | 492, 398, 368 |
| and renice the inits meanwhile | | 455, 442, 357 |

In the first design the holders' own reading cost as much as the deaths. Its runs of 5 and 6 s, and three of 4 s among the next designs' first six, had one or both of two causes, which I mended together. Holders
that queued behind each other missed their backstop. And any worker that started on the machine put the weight back, so it now takes the same lock, and those runs had a cgroup of their own. Renicing gained nothing that I could tell from noise.

## Late again, on a real machine

With 356 worker processes and 22,000 sandboxes on 8 slower cores, `06a9746` was 0.46 s late for 387 programs. My benchmark gave every worker the same deadline, and I had taken that for the worst case. Real deadlines are
spread over a second, so the first workers cleared their namespaces while the last ones' programs were dying, and holders gave up at 800 ms. That is a reading, not a profile. Now no namespace goes until 1.3 s after its deadline (`feb3adc`).

In the same fault run after that (`c5fac6f`, one run), the fence was on time with 400 workers and 24,000 sandboxes. By how much was not measured.

`scripts/crowded-fence` repeats finding 13 with a whole cluster on four cores: 100 workers, 4,531 real lean sandboxes and twelve spinning programs, and every ledger killed. In one run of `30be83f` on the busy machine, all were dead
8.32 s after the ledgers, with the full lease of 8.4 s from each worker's last renewal, and the checker passed it. A like test on a quiet machine had taken 9.8 to 10.3 s with a lease of 7.4.

## What it costs

A fenced worker rejoins 1.3 s later. A program that forks faster than the holder reads is killed by its init, or at worst with its namespace, 9.7 s after the cut. The time still grows with the sandboxes on each core.
