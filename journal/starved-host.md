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

The stricter host accepts more, since less of its CPU goes on work that is waiting.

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
That works only where the kernel groups sessions. No run above renewed late, so what it gains by itself is not measured.

## Wrong guesses

- The first window looked back 3 s to call a host slow, and so took over a second to notice. It now also looks at the last 400 ms.
- One run at 80% had starts of 15 s. Workers of 0.4.0, in another cluster on the machine, had put the shared weight back to 1024. That run is what the window gains without the weight: too little.

## What remains

Idle workers cost CPU whatever they refuse: 200 of them used 0.6 of a core, a quarter of it on the guard's looks at idle sandboxes. A host that has less left than that cannot keep its promises.

## Deaths

A result waited at most 26 s for its killed processes, and 6.4 s if the sandbox had had 300, since the init measured a death's cost by each process's clock, and one that has gone takes its clock along.
Now the worker reads the sandbox's cgroup, which misses nothing, and tells the init to stop waiting only once the deaths have used 0.2 s. A death that costs less is waited for without a limit.
Always waiting would be simpler, but a program can make its death take minutes, and would so escape its verdict by a caller's timeout.
