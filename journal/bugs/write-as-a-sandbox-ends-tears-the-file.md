# If a sandbox with no image ends while a file of over 256 KiB is written again, its result has half of each version

**Open.** No fix has landed.

**Found by** a model that tested the fixes of other bugs.

**How it shows.** If a sandbox with no image ends while a file of over 256 KiB is written again, its result has half of each version.

**Test.** [`write_as_a_sandbox_ends_tears_the_file`](../../test/known/workers/write_as_a_sandbox_ends_tears_the_file.py), which is expected to fail.
