# Three more ways in which the platform's delay read as a program's

## A slow link and a talkative command

Only a command's longest wait for its reader was excused, so many short ones ran out its time. A command with no key had no excuse at all.

| option | |
|---|---|
| Leave every wait out of the timeout | `yes` would run ten times its timeout and then be `lost`, so printing would escape a verdict. |
| **Charge the command 1 s of waiting for each 32 MiB, and put the rest in `frozen_s`** | Chosen. A timeout that is scored would have happened on any link of that rate. |

The test is `TestATimeoutIsScoredOnlyIfTheLinkKeptUp`.

## The host's memory for TCP

A few sandboxes could fill `tcp_mem`, and every failing program was then `lost`. Each sandbox's buffers already count against its own memory, so a worker that is root now lifts the
host's limit. Where it cannot, only a sandbox that has sent a packet is doubted, and a limit that a container hides is taken to be the kernel's default.
A hog on such a host is still `lost`, since nothing shows whether its own limit or the host's failed it.

## A proxy that is stopped

The keeper already holds every socket, so it now also knows each call's deadline, and fails the call when the proxy's beats have stopped.

| option | |
|---|---|
| Kill the trainer, as for the proxy's death | A stall of 0.2 s at a deadline would end a run. Kept for calls that state no timeout, after 7 s, since verl scores any error. |
| Stop the trainer meanwhile | Its clocks run on. |
| **Write the failure on the proxy's socket** | Chosen. At first that ended the answer in order, and the client's next call raced the close. So the last chunk is left out. |

If the keeper is stopped too, as by a freeze of the trainer's machine, nothing can answer. `up` has no keeper.

## A cut in a command's last moment has no full mend

E2B's SDK raises at its deadline unless an error reaches it first, so the proxy must choose before then. Take two runs that are the same until that choice: in one the command ends
just afterwards and the link is cut, and in the other it runs on. The proxy has heard the same in both. Either it fails both, and no timeout is ever scored, or neither.
So the window can only shrink. The worker must now still be answering 0.145 s before the deadline, where one answer 0.3 to 0.5 s before was enough.
Any less would turn real timeouts into faults on a busy host.
