# On slow links, a host that was briefly late caused refusals

**How it showed.** *workers-late-and-load-rises* failed 2 runs of 15, side by side on a busy machine. One to four creates of 2,800 got 429 after about 5 s, with most slots free.

**Cause.** A worker whose host's starts are 300 ms late refuses, unless it is a last resort. On quick links the next try costs a millisecond. On these it costs a second and a token, and a create that had neither was refused.

**Mend.** If workers take over half a second to respond, and the load is not to blame, each offer asks its worker to accept as a last resort would (`Offer.FarAway`).
A worker still refuses once one of its starts has waited for 1 s, and that create may still try another.

**Test.** `TestAHostsShortStallOnSlowLinksRefusesNothing`. Without the mend 4 seeds of 8 fail, CI's among them, with the same figures as the scenario.

**Cost.** On slow links an accepted sandbox can wait up to 1 s on a late host, though another host is prompt. A flood on such links has a p99 up to a sixth longer.

**What is left.** With 16 clusters on a machine that had four times more work than CPUs, 14 runs passed. In the other two, workers refused even as a last resort, as they should when a start has waited for over a second.

**Not settled.** With this session's changes, *slow-not-busy* failed 2 runs of 5 on a saturated machine, and once more beside other clusters. The code of 824317c passed 3 of 3.
In the one failure that we traced, every refusal was for late starts, and none for late exits. `FarAway` is also set there, since slow witnesses delay a worker's first response. We have not shown which change, if any, is the cause.
