# A sandbox made its neighbour read `out_of_memory`, with `mlock`

**How it showed.** It locked the cached pages that the neighbour had been charged for (`pinned_pages_starve_neighbour`).

**Cause.** A cached page is charged to its first reader, and any other could pin it.

**Mend.** A sandbox has no swap, so `mlock` succeeds and does nothing. `MAP_LOCKED` is refused.

**Test.** `TestCannotUseUpOrChangeWhatTheKernelShares`.

**Cost.** `RLIMIT_MEMLOCK` reads 0. The same through `splice` is [another entry](spliced-pages-starve-neighbour.md).

**Attacked by a non-author.** gpg, ssh-agent and openssl still work, with no warning.
