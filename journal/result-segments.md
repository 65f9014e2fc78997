# Results travel in segments that many workers share

**The problem.** The customer's 25,000 results a second come from 30,000 workers, so one worker has
less than one a second. Whatever a worker does alone is done about once for each sandbox, and all
shared services together may take only one write for 20 sandboxes.

**The choice.** Collectors pack many workers' results into segments. A segment is written at 4 MiB,
or else every 400 ms, and the first few after a quiet spell go at once.

## What was compared

| design | how | commit |
|---|---|---|
| segments | worker to collector, to the store, to the ledger; readers mostly hit the collector's memory | the present code |
| an object per batch | each worker writes what it has to the store and commits it itself, with no collector between | added in `aac30aa`, removed in `a4634a0` |
| an object per result | the same, 16 objects at a time | the same |

The ledger batched the losers' commits into its log, as it does for segments.

All figures are from `internal/lab/pathbench` at `ca02c94`, unless they say otherwise (`51a2d0b` is the last commit that has that tool). Spools,
ledgers, collectors, schedulers, stores and sockets are real; **no sandbox runs**, and one process
holds all the spools and readers. Results are 10-30 KB of random bytes, offered open-loop. One run
has 70% of them, and a worker's share falls with the square root of its rank. Readers check every
byte, and fail on a repeat. Each entry lists three runs. CPU is in microseconds per result.

    make build weed
    go run ./internal/lab/pathbench -spool-dir /dev/shm -for 8s -rate 2500 -workers 3000 -cells 3

Add `-s3` for SeaweedFS with fsync on, and at `ca02c94`, `-object-per batch` or `-object-per result`.

### A tenth of the customer's fleet: 3,000 workers, 2,500 results a second

To a directory, for 8 s (20,203 results), on an idle 32-core EPYC machine. Spools are in memory.

| design | objects | p99 from exit to read, s | ledgers' CPU | whole machine's CPU |
|---|---|---|---|---|
| **segments** | 154, 154, 153 | 0.83, 0.80, 0.80 | 508, 504, 517 | 2,385, 2,042, 2,097 |
| per batch | 19,903, 19,889, 19,869 | 0.07, 0.11, 0.14 | 1,942, 2,048, 2,065 | 4,437, 4,844, 4,956 |
| per batch, 2 s apart | 10,913, 10,916, 10,914 | 1.99, 1.99, 1.99 | 1,944, 2,031, 2,089 | 4,355, 4,469, 4,654 |
| per result | 20,206 each time | 0.58, 0.13, 0.85 | 1,949, 1,754, 1,817 | 5,062, 4,654, 6,516 |

The CPU includes 3,000 lease renewals a second in every row.

To SeaweedFS, for 6 s (15,133 results), in turn, on a 32-core machine that was **busy with other
work** (load 40-120). Trust the counts and the CPU more than the times.

| design | objects | p99, s | the store's CPU |
|---|---|---|---|
| **segments** | 124, 126, 131 | 0.84, 1.17, 1.55 | 287, 301, 314 |
| per batch | 14,028, 13,805, 11,824 | 2.40, 2.44, 6.53 | 2,444, 2,321, 2,386 |
| per result | 15,137 each time | 8.20, 3.87, 7.07 | 2,929, 2,622, 2,778 |

### The customer's bytes on one machine: 300 workers, 26,000 results (520 MB) a second

To a directory, for 8 s (207,525 results), on the idle machine. Spools are in memory.

| design | keeps up | objects | p99, s | whole machine's CPU |
|---|---|---|---|---|
| **segments** | yes | 980, 976, 974 | 0.61, 0.58, 0.58 | 611, 501, 475 |
| per batch | yes | 22,110, 21,789, 23,055 | 0.64, 0.79, 0.70 | 710, 819, 700 |
| per result | no: 121, 160, 86 MB/s | | over 11 | 3,490, 2,820, 4,811 |

To one SeaweedFS process on the busy machine, once each, for 4 s, neither kept up: segments carried
333 MB/s and objects per batch 262 MB/s. **500 MB/s has not been shown with S3.**

## Why segments

At the customer's rate for each worker, a batch is one result, and waiting 2 s makes it only two.
Segments are the one design that meets the budget: one object and one commit for 130 results. They
cost an S3 server an eighth of the CPU, and workers need no credentials for the store.

They lose on two counts. With a fast directory, a result reaches its reader in 0.8 s instead of
0.1 s. And a busy collector takes 400-650 MiB, most of it a 128 MiB cache and the garbage collector's
headroom, where one that only reads takes under 50.

## 500 MB/s from spool to reader

26,000 results a second, with segments, to a directory, on the idle machine.

| spools | store | commit | MB/s | p99, s |
|---|---|---|---|---|
| memory | memory | `3c8fa2b` | keeps up | 0.67, 0.68, 0.62 |
| memory | disk | `ca02c94` | keeps up | 0.61, 0.58, 0.58 |
| disk | memory | `ca02c94` | keeps up | 0.48, 0.50, 0.52 |
| disk | the same disk | `3c8fa2b` | 435, 468, 470 | 8.48, 6.04, 7.95 |
| disk | the same disk | `ca02c94` | keeps up, 492, keeps up | 0.75, 1.96, 0.61 |

One disk must take every byte twice, and is at its limit. Between the last two rows, `bdb929e` held
each spool to ten fsyncs a second; the runs were also 8 s rather than 10. None was longer.

A backlog of 19 s on 3,000 spools drained to SeaweedFS at 330 MB/s, over six times its normal rate
(once, on the busy machine, with `-hold 19s -for 20s`).

### CPU for each byte

gRPC's buffer pool clears what it lends, and lends a whole megabyte for any message over 32 KB.
Clearing was 16% of a collector's profile. `aafcf60` added a pool that does not clear, decodes
results in place, and writes 128 KB at a time. With everything in memory, on the idle machine:

| | collectors | schedulers | spools and readers |
|---|---|---|---|
| before, `f9e6a58` | 143, 122, 132 | 151, 138, 142 | 266, 237, 252 |
| after, `3c8fa2b` | 112, 99, 105 | 106, 101, 99 | 218, 196, 203 |

What is left is mostly copies and system calls. With one result to a call, as in a real fleet, a
collector takes 440-680 instead, so the next saving is in calls and not in bytes.

## Smaller decisions

- **Pushback comes before the bytes.** A shipment declares its size in a header, so a full collector
  refuses it unread. After any failure a worker asks with an empty request first. Otherwise 30,000
  workers would each resend their backlog every few seconds throughout an outage.
- **A missing folder is an outage.** A collector makes its cell's folder only while the ledger has
  no segment. The first version made it at every start, and so would have acknowledged results that
  it had written beneath a missing mount.
- **The S3 client is minio-go.** In a small test program it added 0.7 MB of private memory at start,
  as did gocloud.dev/blob, but 2 MB of binary against 14. Bodies carry a CRC-32C ([now MD5, but for Amazon](other-stores.md)) instead of being
  signed. SeaweedFS was seen to refuse a wrong one, and under strace to fsync each object.
- **The log never rewrites a file after a failed fsync**, since Linux may have dropped those pages
  and will report success next time. It starts a new file at the last durable position.
- **The log writes zeros ahead of small records.** In a probe on the busy machine (ext4 with no
  journal), the median fdatasync of 220 bytes fell from 251, 206 and 145 to 140, 93 and 112 µs.
- **The log's frames are salted**, because a reader searches past damage, and a sandbox could print
  bytes that look like another sandbox's result.

## Wrong guesses

- That the S3 library would threaten an idle worker's 25 MB. None did.
- That skipping the collector would be cheaper on a plain directory. It took twice the CPU, over
  half of the extra in the ledgers, which commit and list every object.
- That the log could replay whatever was intact in a torn tail. Seeded power losses showed that the
  hole then read as damage at the next start, and a witness would have replayed a later record
  without an earlier one. Now replay stops at the hole, and only the spool takes back what follows.

## A feed that stalled under overload

One overloaded run on many machines saw a feed stop altogether. Reading the code found two ways for that to
happen, and a test with stand-ins for the cells shows each. Nothing shows which of them, if either, that run met.

| how | cure |
|---|---|
| A lane fetched 16 entries at once, and had 8 s. A store too slow for all 16 finished none, and the next page asked for the same 16. | It starts with one, and adds another for each that arrives. A second after the first, it gives what it has. |
| A page waits 2 s for its slower cells. A cell that always needed more was left out of every page, for as long as another had news. | A page waits twice as long as that cell last took, up to 8 s. A cell that fails is still not waited for. |

So one slow cell now slows every page that includes it. A reader that minds can give it a partition of its own.

## Still weak

- Nothing repairs a segment that the store has corrupted. Its results [read `result_lost`](feed-index.md#damage).
- Damage to a log's last write cannot be told from a torn tail.
- A file of the spool that can never be read (an I/O error, not bad bytes) holds up those behind it.
