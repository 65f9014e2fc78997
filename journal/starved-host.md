# A host that is short of CPU

## The problem

At full size one machine lost half of its CPU to its hypervisor. It went on accepting, started 1,551 sandboxes over 3 s late, lost 40, and had a worker fenced.

The reproduction runs that machine's share, 400 workers on 8 cores, while a real-time process takes 70% of each core in slices of 20 ms. The numbers below are from half of it:
200 workers on 4 cores, real lean sandboxes, 267 creates a second, starved for 30 s, on a 32-core machine that others were using. Each is one run.

## Causes

1. **Sandboxes had one share among hundreds.** Under cgroup v1 each worker's session, and each holder's, weighs 1024. All of the host's sandboxes together weighed 1024 too.
   A program joins its cgroup before `exec`, and dies in it. So once the host had no idle time, starts and deaths got under a hundredth of it. That is also why a result said `killed` 14 s before its process was gone.
2. **The queue had a floor of 32 starts for each core**, for bursts. A starved host takes seconds over that many.
3. **A last resort was refused only by a worker whose own start was stuck.** With 400 workers, the next offer nearly always finds one that has none.
4. **A scheduler forgave a host after a second, or at its first prompt answer.** Each of 300 schedulers sends a host two creates a second, so that spared it little.

## What was tried

| | started over 3 s late | p99 to running | accepted of 13,121 |
|---|---|---|---|
| 0.4.0 | 526 | 6.7 s | 9,747 |
| sandboxes weigh as a quarter of the workers; a ping of the spawner; no burst once a third of the last 3 s of starts were late | 5 | 2.1 s | 10,695 |
| and a slow host allows half of what it finished in 400 ms, once a tenth were late | 0 | 1.0 s | 11,597 |
| the same once every sandbox also had a meter of stalls, with the machine's load average at 170 | 0 | 1.2 s | 8,176 |
| all that follows, with the load average at 190 | 0 | 1.8 s | 6,609 |

The second step accepted more than the first. The later runs are not comparable with those, since the machine was far busier.
No run lost a sandbox.

Not built:

- **All workers in one CPU cgroup**, beside the sandboxes', as under v2. It needs no count of workers, but a witness would lose its session's boost, and a holder its real-time priority.
- **Raising the weight only while starts are late.** Spinning sandboxes would then take the workers' CPU, which makes starts later still.
- **Publishing no room.** Every scheduler would hear at once, but a fleet of one host would refuse a burst that it could have taken half a second later. Distrust leaves the host as a last resort.
- **Counting a start from its offer.** A slow witness would then close sound hosts. The ping measures only the host.

## The ping

A stall that begins on an idle host shows in no count, so the first create was accepted and waited. Now an offer is admitted only after the spawner has answered, within the last 10 ms.
The ping waits behind the same orders, and for the same CPUs, as a start. It costs one round trip on a socket for each offer, at most 100 a second for each worker.

## Renewals

Refusing early is what keeps leases. Besides, a worker whose lease is 3 s old boosts its session until it is renewed, so it goes ahead of its host's starts.
That works only where the kernel groups sessions. Only a few renewals were late in any run, and what it gains by itself is not measured.

## Wrong guesses

- The first window looked back 3 s to call a host slow, and so took over a second to notice. It now also looks at the last 400 ms.
- One run at 80% had starts of 15 s. Workers of 0.4.0, in another cluster on the machine, had put the shared weight back to 1024. That run is what the window gains without the weight: too little.

## The moment that the CPU goes

What a host accepts before it notices is what starts latest. With 75% taken for 5 s, three times, 40 started over 3 s late. Then a host counted as slow once many starts had waited
for 100 to 200 ms, and sandboxes weighed twice as much: 23 did. The load average was over 200 in both runs, so that difference may be chance.

- **A host that finished next to nothing looked like one in a passing stall**, and took a whole burst. It now stays slow until it has caught up.
- **A stall must not count as slowness.** The first rule refused a quarter of the creates in a simulated stall of 1.5 s. So a slow host is one that goes on finishing starts, late.
- **The guard's looks at idle sandboxes** took a fifth of the CPU that was left at 80%. They now wait until the worker's sandboxes have used some CPU together, and take 6%.
- **A short scheduler slice for helpers** (200 µs) was tried once, and gave 62 late starts at a load average of 380. That shows nothing either way, and it was not kept.
- **The weight grows only beyond 64 workers**, since spinning sandboxes with a large weight would slow a small cluster that is pinned to a few CPUs.

## What remains

- The whole reproduction, of 400 workers, ran twice on the busy machine, before the last two changes. It lost nothing, but 4 and 5 of about 40,000 started over 3 s late, where 1,300 had.
  In the second run the one that was shown had been accepted in the first second of the fault. It has yet to pass on a quiet machine.
- With 80% taken, 125 started late, before the last changes. With 60% taken in slices of up to 800 ms, 6 did. Neither lost a sandbox or a lease.
- Idle workers cost CPU whatever they refuse: 200 of them used over half a core. A host that has little more left than that starts what it has accepted slowly.

## Deaths

A result waited at most 26 s for its killed processes, and 6.4 s if the sandbox had had 300, since the init measured a death's cost by each process's clock, and one that has gone takes its clock along.
Now the worker reads the sandbox's cgroup, which misses nothing, and tells the init to stop waiting only once the deaths have used 0.2 s. A death that costs less is waited for without a limit.
Always waiting would be simpler, but a program can make its death take minutes, and would so escape its verdict by a caller's timeout.

## On a quiet machine

One worker machine's share of `kestrel-singles.json`, with 70% of its CPU taken for 40 s. The commits took turns.

| | lost | started late | refused | p99 to running, s |
|---|---|---|---|---|
| 0.4.0 | 38, 23, 3 | 1,335, 1,042, 927 | 10,660, 6,191, 5,375 | 7.4, 5.6, 4.5 |
| `9086c10` | 0, 0, 0 | 0, 0, **1** | 9,654, 9,979, 13,697 | 0.7, 0.7, 0.9 |

In the run with a late start, the hypervisor took CPU away too. Admission was loosened afterwards, so that a burst which is being worked off is not slowness, and this has not been run since.
