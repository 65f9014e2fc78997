# On slow links, a key that needed the ledger was asked about twice

**How it showed.** With [the window mended](window-on-slow-links.md), *workers-late-and-load-rises* still failed in 1 run of 12, with a p99 of 8 s. Traces showed no create held back, but claims that took two tries of 3.9 s.

**Cause.** A relay answers a caller 25 ms after the first of a round's keys is decided, so that a frozen ledger holds up no others. On slow links the ledger's answer is always later than that. The caller then asked again about the rest, and its creates passed their 6 s.

**Mend.** The relay waits as long as its votes usually take, which is less than asking again would.

**Test.** `TestOnSlowLinksAKeyThatNeedsTheLedgerIsNotAskedAboutTwice`. In six runs of the scenario side by side, 20 creates timed out before and 2 after; the runs before had simulated sandboxes.

**Cost.** None on quick links. On slow links with a frozen ledger, a key that shares a request with a raced one waits one more round trip.
