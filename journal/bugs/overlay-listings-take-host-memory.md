# A sandbox took the host's memory by listing directories

**How it showed.** One of 32 MiB held 256 MiB in an overlay's listings (`overlay_listings_take_host_memory`). It could do the same with locks on files that it had only mapped.

**Cause.** The kernel charges these objects to no cgroup, and does not list them, so [the worker's counts](uncharged-memory.md) could not see them.

**Mend.** BPF programs on the slab allocator's four tracepoints keep a sample of what an overlay has allocated for each sandbox and not yet freed, and of the objects that have the size of a lock.
When those stand for 1¼ times its memory and 32 MiB more, the process that is allocating is killed at once, and the guard ends the rest. It reads `out_of_memory`. The reproduction now ends at 64 MiB.
A sample usually stands for 64 KiB, so the error at the limit is about 3%.

Three things keep an honest program from being blamed:

- Objects that the kernel can reclaim are not counted, nor those for an interrupt or for a filesystem's own cache, nor those whose caller charges a cgroup.
- Some objects are freed in batches, with no trace, and a free in an interrupt can be missed. The first time that such an address is used again, its allocator's caller is no longer counted.
- The margin covers the objects of a lock's size that the cgroup does count, such as a process's mappings.

**Test.** `TestListingsAndHiddenLocksAreLimited`: listings that are open or in flight, hidden locks, and a command. Programs that hold less, or that free what they take, complete.

**Cost.** The programs run at each allocation and free on the host, so a host's workers share one set. Seven times in eight they end at once. An `open` and a `close` took 0.95 µs with them, and 0.75 µs without, in any process of the host.
Each sandbox takes three more system calls, and the maps take 8 MiB. They need Linux 6.1.

**Not covered.** A worker that cannot trace (`listings_take_memory_where_nothing_traces`), since nothing else shows these objects. Whole pages, such as [those that `splice` makes](uncharged-memory.md), and what a host's sandboxes hold together beyond 16 GiB.
What a filesystem under a writable root keeps with `kmalloc`, and does not mark as reclaimable, counts too. Only ext4 was tried.

**An attempt that failed.** The first version saw no listing, since it asked for the process's current uid, and an overlay acts with that of whoever mounted it.

**A non-author broke it.** The programs then counted every kind of object, but a process also allocates for others. Two neighbours watched `/dev/null` with inotify and read nothing,
and a shell of 32 MiB that wrote there 9,000 times read `out_of_memory`. To leave out only what is charged would not do, since the allocator's own records of those events are not. So now only the two known kinds count.
`TestAProgramIsNotBlamedForTheEventsThatItsWatchersHold` failed without that. The price is that a kind of object that nobody has yet found is not limited.
Twenty seconds each of forks, threads, mappings, epoll, inotify, timers, TCP, UDP, `tar`, `git`, `find` and `gcc` then came to at most 6 MiB, of the 73 or more allowed. Before, sockets had come to 39.
