# E2B's writes to two names of one file lose their order (open)

**Found by** a model that tested the clients.

**How it shows.** One `write_files` has a large file, and then a small one at the same place through a symbolic link. The large one stays.

**Cause.** The proxy writes a call's files side by side. It orders those with equal paths, and cannot see the sandbox's links.

**Fix.** None was built. Writing them in turn would mend it, but costs a round trip for each file, so on a slow link a call with many files could pass the SDKs' timeout.

**Mended since:** the files are written in turn. `test_writes_through_a_link_keep_their_order` tests it.
