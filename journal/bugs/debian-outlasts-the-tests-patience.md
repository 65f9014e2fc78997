# Under the race detector, converting Debian outlasted the tests' patience

**How it showed.** With twelve tests of `test/images` at once on four cores, two of the ten that use Debian were still refused after their two minutes.

**Cause.** Nearly all of a conversion is in the compression library, whose every load and store the race detector checks. These are single runs of one such test, side by side:

| the cluster's binary | time | user CPU |
|---|---|---|
| `-race` | 46 s | 48 s |
| without `checkptr` in that library | 43 s | 43 s |
| **without the detector in that library** | 18 s | 8 s |

**Mend.** The last, only for the clusters of `test/images`. No limit has changed.

**Cost.** Those clusters no longer show a race if one of its two accesses is inside the library. The tests under `internal/images`, and all other clusters, still do.

**Not mended.** `TestAMachineThatHasNoticeSavesItsSandboxes` failed 3 times of 24, with twelve clusters on two cores, each time while an fsync on its disk took 12 to 28 s.
Once a start missed its 30 s, and once the first snapshot took the 20 s that a command has to end. The third lost a sandbox before the notice, and its log did not say why.
