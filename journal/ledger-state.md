# What the ledger keeps, and when it writes

## Exactly-once by sandbox, not by range

The starting design deduplicated results by ranges of each incarnation's spool sequence. That needs
a second sequence beside the sandbox's own, a map from one to the other for reading a result by ID,
and a rule for a range with a corrupt record in it. The ledger has a record for each sandbox anyway,
so the record now holds its result's place (12 bytes), and a commit counts only where that is empty.
A commit grows by about 60 bytes a result, which is 0.3% of a 20 KB result.

The catch is a worker that comes back with an old disk after the records have expired. A missing
record below the incarnation's settled mark is therefore treated as already stored. Records with no
result are the exception to the retention: they stay for 7 days, so a late result still counts.

## Verdicts by each replica's clock, retention by the cell's

A verdict must never come before the fence, so it is counted from when this replica *applied* the
renewal, which is later than the worker sent it. Any replica may propose it, since a leader that has
just restarted would otherwise begin the count again. It names the renewal that it saw, and loses to
a later one in the log. It comes after 12 s, or [a little sooner](replaced-tests.md#the-503-before-a-verdict)
if the last publish came late.

Retention uses a clock carried in the log and made only of monotonic clocks, so a step of a wall
clock expires nothing. The first plan for it added the time since the last entry was applied. That
loses the commit latency on every entry, so on paper it runs about 30% slow under load. Each replica
now keeps the highest offset that it has seen.

That makes the clock leap when a replica proposes again after the others have restarted or drifted,
which the [simulation](simulation.md) showed as records expiring early. Ages are now counted in steps
of at most 2 s an entry, and a cell with no workers writes an empty entry each second.

## Silence is measured in the log's time

If the whole ledger is stopped for 3 s, every worker looks quiet when it wakes. Acting on that would
replace all three witnesses and show the schedulers a fleet with no room. So a gap in the log resets
the count for seats and digests, though never for verdicts.

## Two lanes, each with a token bucket

"Linger only under load" was first going to scale the wait with the size of the last batch. That has
a fixed point near 200 writes a second at middling load, so it bounds nothing. A token bucket writes
at once when idle and has a hard bound: 8 a second for publishes, and 100 for the slow path and
commits, which have a lane of their own so that leases never wait behind them.
