# Hunting for traces of the last sandbox

A non-author ran pairs of programs in one slot. The first changed what it could. The second printed about 890 facts, which were compared with those after `true`.
All of it ran under cgroup v1 on Linux 7.3. **Six traces were closed, and four kinds remain.** The mends were not timed, since the machine was busy.

## Closed

| trace | cause | mend |
|---|---|---|
| Numbers of its choice in `/proc/self/projid_map`, **across runs** | Writing that map takes no capability. | The init fills it. User namespaces also serve only one run now, and a container prefers a berth that has its run's. |
| `O_NONBLOCK`, `F_SETSIG`, a `flock` and locks on ranges of its choice, on stdin and so on `/dev/null` | The init kept one open file for all its programs. | It opens a new one for each sandbox. |
| The count of inodes, by `O_TMPFILE` with access mode 3 | Its close is not that of a writer. | Any open or close in the scratch space has that replaced. So does a mere listing, now. |
| The count of inodes, by an `O_TMPFILE` that Landlock refuses | The inode is made first, and there is no event. | No init stays after Landlock. |
| Which files of `/proc` it had looked at, and when | Each has the time of its first look-up. | A remount drops them. That is one more call for each start, and the third row saves three. |
| **A wrong `peak_memory_mib`**: 12.8 for `true`, in place of 1.3, after 90 long command lines | Each program left its lists of arguments in the init's heap, whose peak the next inherits. | The next frees them. |

## Open

[security.md](../docs/sandbox.md#what-is-reused) lists them all. Only the first is new with kept inits.

| trace | what would close it |
|---|---|
| The init's age, when its scratch space was last replaced, and its peak of memory. One large request raised the next sandbox's from 0.56 to 1.06 MiB. | No kept init. |
| A network namespace's `OutNoRoutes`, which a program can set to any number, and its counts of routes | Reading three more files at each exit, or a new namespace. |
| Cgroups' totals, and the times of their files | New cgroups. |
| A scratch disk's inode numbers: the first file had 16, 72, 128 and 184 in four runs. Probably ext4 without a journal passes over those just freed. | A new disk. |

## What held

- Modes, attributes, default access lists, pipes' flags, priorities, affinity, limits, the environment, pids, sockets, multicast groups, and a socket sent through itself.
- In an image: whiteouts, the mode and owner of `/`, `setgroups`, the settings in `/proc/sys`, and leaving a chroot.
- Races, on a cluster of real processes. About 4,900 sandboxes of two runs shared 8 slots. Near their ends half got a kill, a timeout, a command, a write, a connection or a network, or met a limit of memory or CPU.
  None of the other 2,587 showed any of that, in its output, reason or usage. No init served both runs.
- The fence killed a kept init's program at its deadline, and an idle init too.
- A file of the root that was rewritten, added or replaced between two sandboxes was seen as it then was. A change during the second lost it.
- 30 s after the load, the worker's processes, namespaces, cgroups and descriptors were no more than before it, and its memory within 2 MB. The whole cluster's kernel memory was 5 to 7 MB higher, which was not looked into.

## Changed tests

`TestLeaksNothing` waits longer before its first census, and fills the pool of disks. It is as strict: the censuses must still be equal, and the first now has no idle init that could hide a leaked one.
