# A scheduler that is slow, and not silent

**Problem.** All Go clients send a cell's single creates to one scheduler, so that they share messages, and left it only if it fell silent. A starved one answers every probe.
[At full size](where-the-time-goes.md) one with 65% of its CPU stolen kept its cell for 100 s. 44% of that cell's creates took over 100 ms, against 6 to 27% elsewhere, and it had 2,218 of the 4,068 that took over a second.

| option | verdict |
|---|---|
| Treat it as silent, and use the client's eight others | Not built. Each client has its own eight, so 256 schedulers would each dial the cell's 1,250 workers, and share no messages |
| Send a slow create to a second scheduler too | Not built. Two offers of one key race, which can take the ledger's slow path, just when machines are short of CPU |
| Ping each scheduler, and compare | Not built. It tells a slow scheduler from a slow cell, but costs calls in health |
| **Compare each scheduler's creates with the quickest quarter of all, and turn to one stand-in for 5 s** | Chosen. It sends nothing more. If the cell is what is slow, the stand-in is soon slow too, and creates go back |

The comparison is with a quartile since a mean rises with the slow scheduler's own share: with two schedulers, neither could be three times the mean.
With one of eight made 400 ms slow, it got 46 and 50 of 400 creates before, and the test now holds it under 25. By arithmetic it is left after three or four.

The Python SDK has the same rule, for the time until a call's first create is accepted. Its margin is 50 ms, as its own event loop adds to every time. It goes back to a slow scheduler while the others accept nothing.
