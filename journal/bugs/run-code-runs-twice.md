# `/run_code` ran a program twice

**How it showed.** By reading [the mend of cut output](cut-output-succeeds.md). A program that succeeded with over 1 MiB was run again with a larger limit. It has no network, but a program that is not deterministic had to pass twice, and the second run could miss the deadline.

**Cause.** The first run asked for a small limit, to reserve less of the spool.

**Mend.** There is one run, with the largest limit.

**Test.** `TestASlowProgramThatPrintsMuchIsNoFaultOfThePlatform`.

**Cost.** Each call reserves 16 MiB, so the default spool holds about 260 calls, and has less room for a backlog. The default worker has 70 slots.

**Attacked by a non-author**, by reading. A worker whose `--spool-mib` is under 16 then refused every such call, as if its spool were full.
It now does not start, and says why (`TestAWorkerNeedsASpoolThatHoldsTheLargestResult`, which fails without that check).
