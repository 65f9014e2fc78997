# A lost zone or cell stays a local matter

**The problem.** With one ledger of six down, creates went on, but every call about a run needed every cell. A named run got 0 of 120 outcomes, and raised after 125 s. Leaving a `with` block took 135 s.
And one zone could hold all three witnesses of a cell. Its loss failed 16.8% of all creates until an operator acted.

## Zones

A zone of its own now ranks between a witness's health and a host of its own. The ledger already swapped a seat for a better one, so nothing more was needed to move them.
In one run of zone.json, on 12 cores of a busy machine with simulated sandboxes, a third of every role was cut off at 2,000 creates a second. All 119,944 were accepted, and the worst second started 99.8% on time.

## Is this run new?

Leaving a cell out of a page or a list is easy. The hard part is the SDK's rule that a finished job never runs twice. Keys expire long before results do, so before it sends a key it must read the feed to its end, or know that the run is younger than its keys.

| option | why or why not |
|---|---|
| Hold back only the keys whose home is missing | Wrong. A sandbox can run outside its key's home. |
| Take a run that the other cells do not know for a new one | A guess. A run of one job leaves a trace in one cell only. |
| Have the SDK mark each run in a majority of cells | It adds writes to every named run, cannot work with two cells, and knows nothing of other clients' runs. |
| Send each cell's runs with its digests | Up to 100,000 runs would delay a stream's first digest, which placement waits for. |
| **Each scheduler asks each cell now and then how long it keeps each run's keys** | Chosen. An old answer is still true, less its age. So once a minute will do, at 4 bytes a run. |

Only the last was built. Its cost is that the answer runs out one retention after the cell was last heard, and that a scheduler which starts during the outage has none. Named runs with keys then wait.

## A kill for an absent cell

A kill must spare what is created after it has returned, and [creates do not pass through the ledger](killing-a-run.md). So a kill that is applied later needs a line between before and after.

| the line | why or why not |
|---|---|
| The time since the call | It needs an upper bound. Cells' clocks stop while they are down, and a process's does not outlast it. |
| None, since a cell with no ledger is fenced anyway | A scheduler cannot tell a dead ledger from one that it cannot reach. |
| **The absent cell's own clock, as of its last digest** | Chosen. Whatever it had recorded by then was created before the call returned, whatever any clock does. |

Sandboxes that it recorded later cannot be placed, so such a kill always says that it is incomplete. A scheduler carries it out by ID, so workers did not change.

That line was first taken for each attempt. An attempt that its caller had abandoned could take it after the call had returned, and a later line even replaced an earlier one. Now an attempt takes its line as it arrives,
keepers remember the kills that are done, and whoever carries one out uses the earliest line that any cell has for the call. An attempt that returned is in some cell's log, so that is early enough. The price is that a kept kill waits until every cell answers.
Having clients wait out their abandoned attempts would have been exact, but takes 30 s, and does nothing for callers of the bare API.
For those no fix exists. A scheduler and a cell that reach no other cell see the same in a late attempt as in a new partial kill, which must kill what that cell has.

## Wrong guesses

- A short try at a silent cell looked harmless. But a ledger whose disks hang still gives a kill its date, and then holds it for 20 s. A partial kill now sends nothing to a cell that sends no digests.
- Placement looked beside the point. In the SDK's first test, 20 of 60 jobs went to the workers of the paused cell, which had seconds of lease left. They finished there, and their results waited for the ledger. Putting a silent cell after the others was not enough, since one refusal by those sent a job there. It now gets nothing while another has room.
- The SDK was to leave its block with a warning after any incomplete kill. But a block that is left with no error must leave nothing running. It now does so only once all of its own sandboxes read as ended.

## Reads that cost runs times cells

`List` asked cells one after another, and took 3.6 s with 100 cells on a crowded machine. It now asks all at once for their shares of a page, and took 60 to 104 ms for an empty run on a quiet one.

Each new reader asked every ledger, and so did one whose wait ended before the next shared poll. A poll now also asks where each newly watched run ends, and a crowded scheduler's pages wait for that.
Batching the calls would have kept a goroutine for each run and cell, so that was not built.

5,000 runs were opened within about 6 s, on one scheduler with 100 cells of one replica, at 1,000 simulated creates a second on 32 cores. Both versions had the new `List`, and each ran three times in turn.

| | before | after |
|---|---|---|
| results' p99 in the first 14 s | 11.5, 8.4 and 7.5 s | 4.4, 4.1 and 6.4 s |
| creates' p99 meanwhile | 1,203, 786 and 914 ms | 100, 71 and 142 ms |
| the scheduler's messages a second meanwhile | 90,600, 31,200 and 30,800 | 13,900, 13,600 and 14,100 |
| results' p99 once settled | 1.3 to 1.5 s | 1.2 s |

The first row includes the wait for a run's reader to start. The host took CPU away in the worst run of each. A page and a poll still do a little for each run and cell, which is 1.6 cores and 11 MB/s here.

## Not done

A job that had finished in the missing cell waits for it, though its worker has the result and could hand it over.
