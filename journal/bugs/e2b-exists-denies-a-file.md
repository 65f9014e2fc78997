# E2B's `exists` denied a file that was there

**Found by** a model that tested the clients. Script: `sdk_e2b_exists_denies_a_file_that_is_there`.

**How it showed.** `exists` was False for a file in a directory that the caller's user could not enter. `get_info`, `list` and `rename` said that it did not exist.

**Cause.** The proxy's script asked with `[ -e ]`, which is false for every error.

**Fix.** It then asks `stat`, and says "does not exist" only for `ENOENT` and `ENOTDIR`. Any other error is raised.

**Test.** `test_a_file_that_may_not_be_looked_at_is_not_called_absent`.

**Cost.** One more process in the sandbox for a path that is absent.

**Not chosen.** Testing the nearest ancestor that exists, which misses a link into a closed directory.
