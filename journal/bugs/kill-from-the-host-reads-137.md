# A kill by a program of the host read as the program's own

**How it showed.** A SIGKILL from outside, as from `earlyoom`, read `completed`, 137 (`kill_from_the_host_reads_137`). If it hit a child, a script printed `fail` and exited with 0.

**Cause.** A wait status does not say who sent the signal, and the init does not even see the deaths of grandchildren.

**Mend.** A BPF program on the tracepoint `signal_generate` counts each SIGKILL and SIGTERM that a process outside sandboxes and helpers sends to a sandbox's uid (package `tracing`). The worker reads the count with each verdict.
Calling every unexplained SIGKILL `lost` would not do: a program could kill itself to escape its score, and a child's death would still be missed.

**Test.** `TestASandboxInWhichAProgramOfTheHostKillsIsLost` and `TestAKillFromTheHostOfAnyUserOfAnImageLosesIt`. For the converse, `TestASandboxCannotImitateAKillFromTheHost`.

**Cost.** Three system calls for each sandbox, and each signal on the host runs a few instructions for each worker. With this session's other changes to a start, a sandbox took 1.72 ms of CPU where it had taken 1.64, and one with an image 3.9 ms where it had taken 4.0 (`startbench rate`, medians of 3, on a busy machine whose spread is larger). A worker reads 5 MB of the kernel's types as it starts. The kernel wants the two programs under a licence that is compatible with the GPL.

**Without BTF** a program cannot find the victim's uid. So one notes the victim's address, and another counts it when it exits, where its uid is the current one.
`TestAKillByTheHostIsSeenOnAKernelThatDoesNotDescribeItsTypes` shows that. Each exit on such a host then costs a look-up for each worker. Failed reads are still not seen there.

**Left.** Without BPF, as without root, nothing tells the worker (`kill_reads_137_where_nothing_traces`). Other signals are not counted.
No mend is possible there. When a script's child dies, the script reaps it, and neither the wait status nor anything else that the worker can read says who sent the signal.
A seccomp filter could list the sandbox's own kills, but that death would still go unseen. Only ptrace of every process would see it, and even ptrace is not told who sent a SIGKILL.

**A bug of this mend**, which the independent check found. Workers that do not share `/dev/shm`, as in two containers, handed out the same uids. So a kill in one worker's sandbox lost a sandbox of another.
The count's key now has the enclosure's pid namespace too. `TestAKillOfAStrangerWithTheSameUIDLosesNothing` fails without that.
Their uids are now [kept apart](containers-share-uids.md) as well.

**A non-author broke the path without BTF.** A kill of any process of the host that had already exited left its address noted. The next process at that address was often a sandbox's, which was then `lost`.
A third program now forgets the address of each new process. The same test has that case, and failed without it.

**Other signals.** A SIGHUP from the host still read as the program's own death. SIGHUP, SIGINT, SIGQUIT and SIGABRT now count too, and `TestASandboxInWhichAProgramOfTheHostKillsIsLost` failed without that.
The rest do not, since they are not sent to end a process.

A non-author tried to get a sandbox `lost` with those signals: by the API, a terminal's keys and hang-up, `TIOCNOTTY`, a parent's death, `F_SETSIG`, a timer and a forged `siginfo`. None was.
