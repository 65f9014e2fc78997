# A batch's answers should not wait for each other

Real: 4-core virtual machines, with real sandboxes.

## The problem

`CreateBatch` answered once. A batch of 100 keys is split among 24 home cells, so it is at least 24 offers,
and its answer waits for the slowest. For 99% of batches to be answered in 100 ms, 99.96% of offers must be. One
raced key, which has to wait for a ledger, held up 99 sandboxes that were already running; [keys.md](keys.md)
saw a p99 of 3 s from seven late creates.

The smaller runs hid this. Their batches were cut to 4-12 keys, to give each cell as many at a time as at full
size, and so each waited for about three offers. Even so the tenth-size run had a p99 of 103 ms.

| option | verdict |
|---|---|
| Answer 503 for a key that is slower than the rest | No new call, but the client sends it again, which is a second candidate, often a split vote, and more load just when a cell is slow. Sketched, not built. |
| Clients send one batch for each cell | Clients would have to know the hash and the number of cells. |
| A message for each answer | The least delay, at one more message for each offer, when [messages are the cost](messages-per-sandbox.md). |
| **A stream, in which an answer waits up to 10 ms for others** | Chosen: `CreateStream`, in `b5a7852`. A batch takes two or three messages. |

## What it gained

An eighth of the customer then had a p99 of 58 ms (run 11 of [these](benchmarks/many-machines.md)), where a
tenth had had 103 ms. Much else differed between those runs, with fewer workers to a machine above all, so that is
not a measure of this change. The median rose by a few milliseconds, which is the wait for company.

`CreateBatch` is the same code with the answers gathered. HTTP, the Go client and the Python SDK still use it, since their
calls return a whole batch anyway. **The benchmark uses the stream**, so its latencies are those of a client that does too.
Since then [both clients use it too](one-client.md).
