# Other projects' protocols live on the trainer's machine

**The problem.** E2B's SDKs and verl know one address, give calls no ID, and score a broken connection. Schedulers served them, so a dead scheduler read as a slow
program, and a held call could undo a later one. Three rounds of patches (dates from the worker's clock, a connection for each call, deadlines of arrival) narrowed that and never closed it.

**The decision.** `swarmbox proxy` serves both over the Go client. The only link that those SDKs depend on is loopback, where the kernel can say whether a caller is still there.

## The proxy's own death

| option | |
|---|---|
| `PR_SET_PDEATHSIG` | Reaches one process. A trainer's workers would live on and score. |
| A pid namespace or a cgroup | Whole, but needs root or user namespaces, and a namespace changes the IDs that Ray and GPU tools see. |
| A second process that adopts orphans | Chosen. Either one kills the tree when the other dies. |

A dying process's sockets close before anyone hears of its death, so a quick descendant could score the reset first. The keeper therefore holds a copy of each socket, for two small messages a connection.
Without the copies, a descendant saw the break in 6 kills of 6.

## A deadline that the SDK keeps by its own clock

| option | |
|---|---|
| Shorten the worker's timeout, and pass on only its verdict | No window, but it kills a program that would have ended in time, and each real timeout races a kill and a trip. |
| Beats from the worker in the last second | Show life, and not that the command has had its time. A stall or a slow start would still be blamed. |
| Ask how much of its timeout the command has used | Chosen. One number covers cuts, late starts, stalls and freezes, and needs no freshness. |

A command that was seen running with under 0.3 s left may still be called slow after a cut, though it would have ended. No design removes that: a cut can follow the last message, and the SDK's clock cannot be stopped.
The bound is now a stated part of the timeout. It costs about five `Inspect` calls for a command that nears its deadline.

## Late calls

The Go client abandons a failed call before its next. But Go's server may see the next call before it sees the last one's connection close. `POLLRDHUP` does not help while the
close is queued behind an unread upload, so each call asks `sock_diag` for the state of the callers' own sockets.

## verl

verl retries a 504 three times in three seconds, and a loss takes 12 s to show. Its timeout is `requests`' own, which is for each read. So white space before the JSON keeps it waiting for as long as need be.
`100 Continue` would leave the status open, but not every client accepts one that it did not ask for. Reruns stop at ten, so that code which loses its own sandbox cannot hang a run.

## The end of piped input on a terminal

A pipe for stdin beside the terminal would be exact, but `tty` and `stty` would then fail under `exec -t`. So the command line repeats Ctrl-D, as a pipe repeats its end.

## Other users on loopback

One exact `sock_diag` look-up for each connection gives the caller's uid, in 65 to 78 µs on a busy machine. The trap: a socket that has been closed reads as root's, so one with no inode is refused.

## Under faults

For 60 s, on a machine with a load over 100, 12 threads called `/run_code` with verl's timeout and 10 used E2B's SDK, with timeouts of 3 s. Of three schedulers and five workers, one of each was killed, and others were stopped for 1.5 to 5 s.

| | |
|---|---|
| `/run_code` | 722 of 722 right |
| E2B's commands, each of which counts its own runs | 387 right, 17 `SandboxException`, none wrong |
| commands that really overran | 64 `TimeoutException`, 4 `SandboxException` |

E2B's own tests give 223 of 320, as they did on the scheduler.

## Wrong guesses

- `up` first relayed raw connections through Go's reverse proxy, which turned a reset into an orderly end. It now splices them.
- The worker's clock seemed to cover every freeze. It runs on while the host stops only a sandbox, so `elapsed_s` is now 0 whenever a timeout would not be scored.
