# On slow links, the window refused creates

**How it showed.** *workers-late-creates-go-on* failed now and then, with three quarters of the slots free. With a rising load it failed 12 times of 13 (`slow_links_are_refused`).

**Cause.** In a surge a lane could have about a second's creates out, but a create took 5 s. Its own backlog then kept the surge going.

**Mend.** `dispatch/delay.go` compares all offers with the *light* ones, which were sent while few were out or the load was steady. If those take over 100 ms and the rest are less than half as slow again, fewer out would be no quicker, and the lane has no window. Offers that are still out count by their age, since the first answer comes too late. There was [a second cause](relay-asked-twice-on-slow-links.md).

**Test.** `TestARiseOnSlowLinksIsNotAFlood` has 48 cases, and 114 of 144 runs of them failed before. *workers-late-and-load-rises* is the rising workload on real sandboxes.

**Cost.** In the traffic simulation, with one seed:

| | before | after |
|---|---|---|
| floods of the CPU and of the kernel | | the same figures |
| a flood of a wide fleet: starts a second; p99 to accepted | 5,328; 739 ms | 5,320; 759 ms |
| a flood that only later is too much: p99 to accepted | 725 ms | 867 ms |
| twice too much **while** the links are 200 ms late: accepted; p99 | 39%; 1.0 s | 52%; 3.2 s |
| the same at 950 ms, with the clients' retries | 37%; 3.8 s | 39%; 15 s |

So a flood that begins on slow links is noticed later, since for one round trip it looks like a rise. `TestAFloodOnSlowLinksDoesNotOutlastThem` shows that it causes no lasting collapse.

**A failed attempt.** Distrusting light offers for 6 s after a flood changed nothing in the last two rows.

**On real sandboxes**, with both causes mended and six clusters side by side on a busy machine: in two rounds, each scenario passed 6 runs of 6, and later 3 of 3 with the other mends. In two rounds before those, all six clusters failed together.
Each refused creates in the seconds after the delay ended, and some accepted sandboxes waited over 3 s to start. So we believe that the shared kernel had stalled. The workload *stall* needs a whole machine, and was not run.

**Ten runs each**, at `95d0fbd`, with four clusters side by side on 10 cores: both scenarios passed 10 of 10. Earlier in that session each passed 6 of 6, and no run is left out.

**Attacked by a non-author**, in the traffic simulation. Rises of 3 and 10 times, on links 30 to 950 ms late, with batches and up to four cells, were all accepted (24 cases; without the mend as few as 7%). A plain flood, and one with a pause in its middle, have the same figures as without it.
One case got worse, and is open (`flood_in_a_stall_is_let_in`). If a flood of three times the best rate begins while the witnesses are paused for 2 s, the pause passes for slow links. No light offer is sent in a surge, so that belief lasts until offers time out.
Answers then take seconds for about 18 s, and the p99 to accepted is 13 s where it was 1.9 s. As many sandboxes start. A mend needs a way to measure light offers during a surge.

**A later attempt at that, which failed.** A lane that is slow anyway kept at most 4,096 creates out during a surge. That flood's p99 to running fell from 13.9 to 4.2 s, but of a fivefold rise on links that are 950 ms late, 52% were refused where none had been.
Until the first answers come, a stall and slow links look the same, so any such bound trades one promise for the other.

**Links that get slower in a surge.** Offers were then slower than the light ones, so the window shut, and with no light offers it never opened: 88% of creates were refused for as long as the load lasted.
Now each lane remembers how long offers took when the most were out. If eight in a row are about as slow with a third as many out, fewer are no quicker, and the window opens
(`TestLinksThatGetSlowerInASurgeDoNotShutTheWindowForGood`). The floods' figures moved by under 10%, or improved.
That is an experiment, and takes about four round trips of a create. Creates are still refused meanwhile (`slower_links_in_a_surge_refuse`), since until then the same latencies could come from a flood.

**A flood that begins in a stall, narrowed.** The hosts know what the scheduler cannot measure. If even a last resort refuses because its host is behind, and takes over a second to say so, every lane now forgets its light offers.
Those creates were about to be refused anyway, so a run that refused nothing before is unchanged. With six seeds, that flood's p99 to running is 3.1 to 4.6 s, where seed 0 had 14 s, and none of seed 0's creates gets 503
(`TestAFloodThatBeginsInAStallDoesNotOutlastIt`). What came before that refusal is still let in, so `flood_in_a_stall_is_let_in` stays open, with a stricter limit.

**A failed attempt at links that get slower.** We counted as light any offer with at most a quarter more out than one that had just proved as quick as the light ones. Of four times for the links to get slower, three then refused nothing, where all had refused 41%.
But a mild flood climbs that ladder too: with four schedulers and links 200 ms late, its p99 to an answer rose from 2.8 to 6 s. `TestAFloodOfAWideFleet` failed as well.

**A flood that lasts on slow links** showed another side of the window, which is open (`flood_on_slow_links_starts_little`). A create there takes about the longest target, so the window shrinks to its least, and only the experiment above opens it.
A floor at the last harmless number out would keep that experiment from ever being made. Both bugs need a measure of the link that load cannot move, such as TCP's own round trip.
