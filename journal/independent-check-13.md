# The thirteenth independent check

All 60 plans of [test/independent](../test/independent/README.md) ran once on `4cdb2e9a`, with seed 9173, eight at a time on 32 cores with nothing else running. They made 249,683 sandboxes in 14 minutes. Under 1% of the CPU was stolen.
Nine plans are new. A model that had written none of the system added them, and saw each fail on 687ab01f.

**54 plans held, and six broke a rule.** None lost a stored result or a snapshot, or ran a key twice. Two ended sound sandboxes. No break was fixed.

Five of the six were then run once on 687ab01f, with the same seed, five at a time. One run of each does not show which of the differences are chance.

| plan | what broke | on 687ab01f | cause |
|---|---|---|---|
| medley-rebuild | A paused sandbox of cell 0 ended after a late copy of a keyed `KillRun` with no `began_us`, 14 s after cell 1 was rebuilt. | not run again; it fails there | Not traced. The fix for such copies should cover this case, since cell 0 was not repaired. The known test `undated_kill_comes_again_after_a_rebuild` has a narrower one. |
| old-disks-rebooted | 64 sandboxes were lost, and statuses were stale for 8 s. | 60 were lost | One replica was down as another rebooted, as in the known test `one_ledger_down_and_one_reboots`. |
| overload | 21 refusals took up to 0.11 s too long. | 26 | Refusals are slow in a flood. |
| freezes | Two sandboxes had too large a `frozen_s`: 5.5 s for a freeze of 4.5 s. | held | Not traced. Their worker had also been frozen for 1.1 s, so the two may have been added up. |
| accept-loss | In one second, 20 of the other cell's 26 creates started within 1 s. | held | Not traced. |
| old-disks | In one second, 72 of 76 creates started within 1 s. | held | Not traced. Two workers were killed at its end. |
