# A sandbox made its neighbour read `out_of_memory`, with `splice`

**How it showed.** It pinned the cached pages that the neighbour had been charged for (`spliced_pages_starve_neighbour`).

**Cause.** A cached page is charged to its first reader, and `splice` and `sendfile` keep it from being evicted. Ordinary programs need both.

**Mend.** When a sandbox has run out of memory and is dead, the worker has the kernel evict its cached pages. What it had pinned itself is free by then.
If over an eighth of its limit stays, another sandbox has pinned that, and it is `lost`. The reproduction expects a result, so it now stops at that loss, and says that it cannot set its case up.

**Test.** `TestPagesThatANeighbourPinsAreNotTheProgramsFault`, which also shows that a program cannot get itself `lost` this way.

**Cost.** One more read of the cgroup for each `out_of_memory`, and a second's wait before such a loss.

**Still open.** The neighbour still loses its run. And while a sandbox has another process or call, or a connection that may hold its pages, the kernel does not say who has pinned them (`pinned_pages_starve_a_command`).
Calling those `lost` would let any program escape its score. A neighbour that lets go at once is not seen either.

**A non-author broke it.** A program sent its own cached pages into connections on its loopback, paced at a byte a second. They outlived it and kept the pages pinned, so it read `lost` and not `out_of_memory`.
Now the init of a program that has failed says whether connections may be left, and if so nobody else is blamed. The test has that case, and failed without this. The cost is one or two reads of `/proc` for each program that fails.

**Commands.** A command that ran out read `out_of_memory` whatever the cause. Now, if it leaves no process, call or connection in its sandbox, the same eviction decides, and the sandbox is `lost`.
The test has that case, and three in which a command pins the pages itself and is blamed. The known issue's script now has a sleeping program beside the command.

**Can the neighbour be spared?** No way was found that keeps `sendfile`, which ordinary programs need.

- Refusing only `splice` would pass the reproduction and close nothing, since `sendfile` puts the same pages in a pipe or a socket.
  That was built: the reproduction said ok, and with its one `splice` changed to `sendfile` the victim was `lost` as before. It would only have broken programs that use `splice`, so it was not kept.
- A limit on what one sandbox pins does not help. The kernel does not say which of a pipe's pages are cached ones, and a large sandbox's fair share is all of a small one's memory.
- To lend the victim memory, the worker would have to hold it at its limit. Under cgroup v1 that fails its reads with `ENOMEM`, and a program could borrow by pinning its own pages.
- Copying in place of `sendfile` [is not safe with signals](uncharged-memory.md).

**A non-author read the mend for commands**, looking for a way for one to get itself `lost` by pages in its input, in pipes that it leaves behind, or in a scratch disk's buffers, and found none.
