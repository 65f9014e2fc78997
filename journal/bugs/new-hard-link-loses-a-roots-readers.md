# A new hard link loses a root's readers

**Found by** a model that read the project's history (W39). Script: `new_hard_link_loses_a_roots_readers`.

**How it showed.** The host made a hard link to a file of a named root. A sandbox that then read the file was `lost`. With a copy in place of the link, it completed.

**Cause.** The worker goes by a file's time of change, which a link moves.

**Not fixed.** We considered, and did not build, passing over a file that has several links and an old time of modification. A `chmod` of such a file looks the same, and so does a write whose time is put back, as by `rsync --inplace -t`.
A real change would then be blamed on the program, which is worse than a loss. To tell them apart takes each file's earlier state, which the worker does not have.

**Test.** [The known test](../../test/known/host/new_hard_link_loses_a_roots_readers.py).

**Weighed again.** A table of each file's mode, owner, size, time and count of links would tell them apart. It takes a `stat` of every file of every root at each worker's start, since after the link it is too late. That was not built: the sandbox is only rerun, and none gets a wrong score.
