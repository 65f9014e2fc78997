# In a flood, accepted sandboxes wait for seconds

**This is open, and no mend has been tried.** Its test needs a quiet machine, which we did not have.

**How it shows.** `flood_queues_accepted_creates`: 40 workers on one core are offered 15,000 creates a second.

**Cause.** It has only been read. A host admits as many starts as it lately finished, and counts no exits. So it takes all that it can start, until the exits come and leave it no CPU.

**What to try.** Count late exits, and the worker's own wait for a CPU, as lateness in `worker/admission`. A tighter window in the scheduler would [refuse creates on slow links](bug-window-on-slow-links.md).

**A milder case.** `TestAFloodThatOnlyLaterIsTooMuch` replays exactly, and passes with its seed, 0. Of the seeds 0 to 11, five missed its 250 ms at bb887ba, by up to 1.6 s, and two do now, by up to 0.23 s.
`late_flood_is_answered_late` shows those two. It is open too, and its cause has not been traced.
