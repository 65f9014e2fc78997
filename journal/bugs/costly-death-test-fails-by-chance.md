# `TestAVerdictDoesNotWaitForACostlyDeath` failed by chance

**How it showed.** It failed once, on a stalled host.

**Cause.** The test was wrong. Its program arranged a death of 3 s by timing itself, and the test had to search `/proc` before that was over.

**Mend.** The death now takes about a minute, unless the test ends it by releasing the locks that make it costly. So it does not matter how late the test looks.

**Test.** It fails if the init ignores what a death costs, which was tried.

**Cost.** None.
