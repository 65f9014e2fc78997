# What a client can make a scheduler hold

**The problem.** Twenty connections with no token pinned 287 MiB of a scheduler, with headers that never ended. A 6 MB
request took 533 MiB, because `{},` decodes to a struct of 260 bytes and the batch's length was checked afterwards.
Sixty readers that stopped reading [held 1.2 GB](final-check.md#findings). A ledger's peer port gave its log to a web page.

Each has an easy patch, and there are many more like them: we wrote fifteen for `test/siege`. So we looked for one rule.

**The rule** (`platform/budget`): whatever a peer can make us hold is drawn from a budget first. Nobody is thrown out for
being slow, until the budget is short. Then it is taken back from whoever keeps us waiting, the largest first. Strangers, known
connections and calls each have a budget, so that none can crowd out the next.

| instead | why not |
|---|---|
| Fixed caps and timeouts | The product of the caps is the bound: 8,192 calls of 128 MiB. And a timeout short enough to help cuts off a trainer that paused for a checkpoint, though nobody wanted its room. |
| Refuse when full, and never evict | Stalled clients then keep the budget for good. |
| Let each take a fraction of what is free, as switches share their buffers | Fifteen requests of falling size leave nothing. Three fixed ceilings do: small calls may fill it, medium ones seven eighths, and large or long ones three quarters. |

## gRPC does not say what it holds

grpc-go reads a unary request whole before any hook sees it, and a handler returns long before its answer has left.

| option | |
|---|---|
| Count in its buffer pool | Knows no connection, so there is nobody to evict. |
| Serve gRPC from `net/http`, whose reads and writes block | Exact, and simple. But through this port an HTTP call costs 62 µs where a gRPC one costs 23, which is the price that we expected to pay on every create. Not built. |
| **Follow the frame headers as they pass** (`gateway/meter.go`) | Gives each request's size from its first five bytes, and the moment that an answer has left. Every call is served as a stream, so that it is read only once there is room. |

The meter finds a call's stream by never letting the library read past a frame's end. `TestEveryCallGivesBackWhatItDrew`
fails if a new version of it upsets that.

## The ports between nodes

These bounded strangers from the start, but known callers only one connection at a time, and decoded whatever came. A worker that
has been broken into is a known caller: 16 MiB of empty objects from one took 1.3 GiB. They now draw on a budget too (`wire/bounds.go`).
Nothing waits there, since a node's caller has other places to ask.

## Measured

Real processes with simulated sandboxes, on two pinned cores of a busy machine, which the attackers shared.

| | `987c312` | now |
|---|---|---|
| `test/siege` at 512 MiB, peak RSS | 3,778 MiB by the end of the first job | 399 MiB; the slowest of 19 jobs took 1.7 s |
| four times the attackers, at 2,048 MiB | | 1,556 and 1,814 MiB; the slowest job took 10 and 22 s, with both cores full |
| a 6 MB list of `{}` | 533 MiB | 7 MiB |
| `BenchmarkCreate` over gRPC, both ends on one core, four runs in turn | 22.7, 23.5, 31.0, 35.7 µs | 25.1, 26.2, 27.4, 31.3 µs |
| over HTTP | 62, 64, 66, 90 µs | 62, 65, 65, 72 µs |

So the limits cost a gRPC call about 2.5 µs: a tenth of a core at 40,000 a second.

The peaks are mostly garbage, which Go's memory limit bounds. With `GOGC=10` the first is 310 MiB. That limit was first seven eighths of
the budget, as in the second row. The peak at 512 MiB was then 448 to 465, which left the test too little margin.

## What we got wrong

- Bounding headers in bytes is not enough. A line of five bytes takes about 80 to keep, and `net/http` does not count them.
- We meant to give a page's memory back when the stream next sent anything. A page that is sent in pieces is held until the last.
- A scheduler cannot know a file's size until a worker sends it. So it says how much room it has made, and a larger file is read twice.
- A stranger first had one second's grace. Then 9,000 **honest** clients that connected at once over TLS threw each other out, and
  half of their 27,000 requests failed (`-crowd 9000`, on two cores). With 3 s, 105 failed, and with 5 s, 0, 0 and 3. The price is that a crowd of
  strangers holds each place five times as long. So time alone cannot tell the two crowds apart, but success can: nobody is now thrown
  out while a sixteenth of the strangers are admitted each second. Since then none has failed, in four runs.
- With four times the attackers and `GOGC=10`, a **new** client never got in, three times of three. A probe showed the test's own process
  taking seconds to dial and to answer, so its handshakes outlasted what was then a second of grace. But the Go client also gave up on a
  connection after 2 s, and so lost its place in the queue each time. It now waits 10 s. A flood of handshakes remains a way to delay newcomers.
