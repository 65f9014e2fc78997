# The whole job on one host

Figures are from 32-core virtual machines; [the tables](benchmarks/one-host.md) have the runs.
Sandboxes are real unless it says otherwise. Most options were run once or twice, and runs of one
build differ by 10%, so only the first cure is beyond doubt.

## Half a second to accept

`one-host.json` took 500 ms to accept at the p99, and one run collapsed, with a quarter of the CPU idle.

The kernel shares the CPU between sessions before it shares it between threads. Each worker's spawner
has a session of its own, so that sandboxes have no terminal. All the nodes were in the launcher's
one. So 32 spawners had 32 shares, and every worker, witness, scheduler and ledger had one between them.
Each node now has a session (`85b4603`), whether `up`, `fleet` or `bench` started it.

| back to back on one machine | p99 to accepted, ms | a 20 ms sleep is late by, p99, ms |
|---|---|---|
| one session | over 5,000 | 10.4 |
| a session each | 61, 73 | 4.9, 4.5 |
| and 6 threads a worker, with 300 µs time slices | 43 | 3.4 |

The host also withheld more CPU during the first row, so I repeated it at 400 a second on 3 cores,
in turns: 849 and 197 ms against 110 and 101. The last row cost a core more and did nothing on 3 cores, so it was
not kept. The price of the cure is that many nodes on one machine now outweigh whatever else runs there.

## Then starts were late, and so refused

| cause | how I knew | cure |
|---|---|---|
| One payload in 100 leaves a child, and `kill(-1)` then walks every process of the host under a lock that forks and exits need | releasing a write lock was 5.4% of all samples | Kill pids 2 to 63 one by one, and use `kill(-1)` only if something is left after 25 ms (`13b1656`). It was then 0.2%, on another kernel. A leftover with a higher pid lives 25 ms longer. |
| After a boot, each 64 new superblocks enlarge a table in every memory cgroup | [sandbox-starts.md](sandbox-starts.md) | `--spare-slots` also makes, and drops, as many superblocks as the spares will need (`0d758a4`). One first run after a boot then matched the later ones, and one was 5-10% behind. I have no first run with spares and without this. It spends the tables' memory early. |
| **The mount lock** | of 160 starts in flight, 157 were waiting for `namespace_sem`, while 40% of the CPU was idle | **None found.** |

A sandbox takes that lock about eight times. The work under it adds up to about half a core, so I believe
that the rest is the time to wake the next holder. That would explain why the ceiling, about 4,500 a
second on a quiet host, falls below 4,000 when the hypervisor withholds one or two cores' worth.

| 12 s runs | started/s of 4,800 offered | of 5,400 |
|---|---|---|
| 16 starts in flight, passes of 50 ms | 3,962 | |
| 32, passes of 50 ms | 4,414 | |
| **32, passes of 10 ms (kept)** | 4,522 | 4,370 |
| 96 (`8c49029`, removed in `cef8de2`) | 4,296 | 4,731, 4,597 |
| 96, and the ipc namespace made before the mounts | | 4,641 |

**Not built:** taking the lock less often. Links in place of the three bind mounts would save three
turns, but programs would see them. Making both filesystems first, with `fsmount`, would put the turns back to back.

## Simulated sandboxes

40,000 a second take 19-21 cores, and the tail grows as the fleet fills and offers get smaller. A batch
of 100 waits for its slowest key, and nearly half of them have a key that is being raced, which can need the
ledger. So a claim now asks a second replica after 62 ms rather than 125, and a retry's status after
25 ms rather than never (`f201511`). I did not measure that apart from the noise.

Fewer cells are cheaper, since a batch is split among them: 2 took 14.0 cores and 38 ms where 5 took 18.3
and 57. The default stays, because at 20,000 a second a witness would hold 18 million keys.

## Wrong guesses

- The disk. With 160 MB/s of synced writes and deletions beside it, a small fsync took 1.3 ms at the p99.
- Go's collector. `GOGC=400` doubled the memory and saved no CPU (simulated, 8,000 a second).
- That more starts in flight would help. I kept that on the strength of one pair of runs, and the next pair went the other way.
