# A tag that went unused failed the small disk's test

**Found by** CI, on a host that was very slow.

**How it showed.** `TestASmallDiskUnderChurnLosesNothingWhileTheStoreIsDownAndRecovers` waited two minutes for a refusal for the backlog. With the collectors paused, the worker had taken its usual three jobs, and took no more.

**Cause.** It is inferred, since the test did not say what it saw. While no collector answers, a tag is refused once it has gone unused for 30 s, [as documented](../../docs/images.md).
So one long stall of the test makes every later create get that refusal. A sleep of 35 s after the third job gives the same failure. A reading of the disk's refusals found none that lasts.

**Fix.** The test names its image by digest, which needs no collector. Its load, limits and assertions stay. It also logs each job and each new refusal, with the disk's free room.

**Cost.** None.
