# The thirteenth independent check

All 60 plans of [test/independent](../test/independent/README.md) ran once on `4cdb2e9a`, with seed 9173, eight at a time on 32 cores with nothing else running. They made 249,683 sandboxes in 14 minutes. Under 1% of the CPU was stolen.
Nine plans are new. A model that had written none of the system added them, and saw each fail on 687ab01f.

**54 plans held, and six broke a rule.** None lost a stored result or a snapshot, or ran a key twice. Two ended sound sandboxes. No break was fixed.

Five of the six were then run once on 687ab01f, with the same seed, five at a time. One run of each does not show which of the differences are chance.

| plan | what broke | on 687ab01f | cause |
|---|---|---|---|
| medley-rebuild | A paused sandbox of cell 0 ended after a late copy of a keyed `KillRun` with no `began_us`, 14 s after cell 1 was rebuilt. | not run again; it fails there | Not traced then. Cell 0 had been rebuilt first, so [no cell remembered the call](dated-kills.md#the-break-in-medley-rebuild). |
| old-disks-rebooted | 64 sandboxes were lost, and statuses were stale for 8 s. | 60 were lost | One replica was down as another rebooted, as in the known test `one_ledger_down_and_one_reboots`. |
| overload | 21 refusals took up to 0.11 s too long. | 26 | Refusals are slow in a flood. |
| freezes | Two sandboxes had too large a `frozen_s`: 5.5 s for a freeze of 4.5 s. | held | Not traced. Their worker had also been frozen for 1.1 s, so the two may have been added up. |
| accept-loss | In one second, 20 of the other cell's 26 creates started within 1 s. | held | Not traced. |
| old-disks | In one second, 72 of 76 creates started within 1 s. | held | Not traced. Two workers were killed at its end. |

## Traced later

Each plan ran again with the same seed, on four cores of a busy machine.

| plan | cause |
|---|---|
| medley-rebuild | [Both cells had been rebuilt](dated-kills.md#the-break-in-medley-rebuild), and the kill had no date. Such a kill is now refused. |
| freezes | It broke again: a program that exited with 1 had `frozen_s` 3.43, after freezes of 3.0 and 0.4 s. For a failure, `frozen.go` adds stops up, as limits.md says. The judge's rule and api.proto say the longest. No verdict is wrong, but they disagree. |
| accept-loss | It broke again, alone, 12 s after the repair. That is when the repaired cell decides keys again, and clients' retries of 12 s of creates all come at once. Starts went from about 35 a second to 141, 211 and 211, on the one host that both cells share. 5 of the other cell's 31 creates were late. So it is a burst on a host that is short of CPU, and no dependence between cells. It is not mended. |
| old-disks | It held when it ran alone, in 7,279 sandboxes. Beside two other plans, one second had 49 of 53, 2 s after two workers came back, with the cores full. That fits the same cause, but was not shown. |

*absent-cell* broke `partial-true` once in those runs: a partial kill took 17 s. Its cell was paused 0.6 s after the call began, so it had been sent the kill, and the call waited for it, as operations.md says. The judge allows 15 s.
