# A failure of the host at a start read `failed_to_start`

**How it showed.** With no room for a process, no descriptor or a full disk, `true` read `failed_to_start`, 127 (`platform_fault_reads_failed_to_start`).

**Cause.** Every error of a start was the program's, and a helper's failure did not say whose it was.

**Mend.** A helper's failure is the platform's until it has become the sandbox's user. From then on the request and the sandbox's files decide, and it sends another kind of frame.
The errors of a damaged disk stay the platform's. Only `ErrProgramsFault` gives `failed_to_start`. Any other error loses the sandbox, is logged, and closes the worker for a second.

A program can cause `EIO` too, by a link to `/proc/2/mem` or a loader that is cut short. The first is told by its filesystem. For the second, `exec` is tried again, and the failure is the program's if that read nothing from a disk.

**Test.** `TestOnlyAStartThatTheProgramFailsHasAResult`. For the converse, `TestAStartThatTheRequestFailsIsThePrograms` and `TestASandboxCannotImitateABadDisk`.

**Cost.** A second of refusals after each failed start. All of this round's changes to the runtime together took a sandbox from 1.9 ms of CPU to 2.0 ms (medians of three runs of `TestLeaksNothing`, on a busy machine, in which the gap was 0.06 to 0.16 ms).

**Left.** `EIO` at `exec` from a root on a network filesystem counts no blocks, and reads as the program's.

**A non-author's attack.** Links into `/proc` and fork bombs changed nothing. [A link to a locked terminal](locked-terminal-reads-as-bad-disk.md) did.
Suspected, and not tried: a program that keeps evicting a short loader from the cache may get a command refused now and then, and one may use up a low `fs.file-max`.
