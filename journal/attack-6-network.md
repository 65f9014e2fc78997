# A non-author's check of the network, shells and copies

The network was tried in `test/network`'s namespace, on real processes.

## What broke, and is mended

| what | cause and mend |
|---|---|
| With only `public` permitted, a create that named the worker's own public address reached that machine. | Only names were narrowed with `@public`. Now addresses and ranges are too. |
| 774 of 2,000 connections that were reset amid a download reached the server as the end of the data. | A splice that has moved some bytes drops the socket's one error. After a failed splice, an end now counts only if `TCP_INFO` shows a FIN: 0 of 2,000. A FIN and then a reset still read as the end, 300 times of 300. |
| An archive with a negative size made a download loop for ever. One that failed midway left links that lead out. | Members must go forwards, and links are checked after an error too. |
| A shell lost state after `IFS=`, `extglob` or `nocasematch`, and `$PWD` named a deleted directory while it ran in another. A command of over 128 KiB could not start. | Each is mended in the script. |
| Any user could read a shell's state, or plant one under its name (found by reading). | The file is private, and one of another's is refused. |

A wrong turn: the first test of resets used `sendfile` in the sandbox. That drops the error in the same way, so it failed with the mend too.

## What held

- 40 closings with 16 threads connecting and sending: no answer to what was sent while closed, and no cut that looked like an end.
- TLS, urgent data, 128 rules for the loopback, and the refusals of 60 programs that exit at once.
- A result of 16 MiB with a full history, which added 37 kB. Arguments that are not text are refused before they can reach one.
- Files with names that have newlines, dashes, backslashes, bad UTF-8 or 255 bytes.
- 180 of 180 true E2B timeouts were `TimeoutException`, at a load average of 160 on 32 cores.

Only read: forks, late retries, 0.4.0's rules and hashes, and the keeper's stand-in.

## Left

- A shell saves its state in place, so a kill in that moment, or `ulimit -f 0`, loses it. A command that sets its own `EXIT` trap and then exits saves nothing.
- `tar -C` reads escapes, so an upload to a directory with a backslash in its name fails.
- A host that 0.4.0's rules called `public` now means the internet.
- A request is hashed after it is narrowed. If the operator comes to name its host between two tries, they differ.
- A look-up borrows descriptors as a connection does. When none are left, a sandbox with two connections cannot look up a name. `frozen_s` shows that.
