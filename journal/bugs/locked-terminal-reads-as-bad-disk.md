# A program got itself lost with a link to a locked terminal

**How it showed.** A non-author attacked [the mend that tells the host's failures from a program's](host-failure-reads-failed-to-start.md). A program in an image opened `/dev/ptmx`, and linked `/etc/passwd` to `/dev/pts/0`.
Every later command was refused, and every file call got 503. If it kept the terminal open past its own end, in a cycle of sockets, and had an output file, it read `lost` in place of exit code 1.

**Cause.** Opening a terminal that has not been unlocked gives `EIO`, and the helpers took every `EIO` from an open for a failing disk.

**Mend.** After `EIO` a helper looks at what the path leads to. A device is refused like any other file that is not regular. Otherwise it tries again, 16 times in all, so that a program gains nothing by changing the link meanwhile.

**Test.** `TestALinkToALockedTerminalIsNotABadDisk` and `TestUsersThatLeadToALockedTerminalAreNotTheHostsFailure`. The program with the cycle of sockets was run again by hand, and read `completed`, 1.

**Cost.** An open on a failing disk is tried 16 times.
