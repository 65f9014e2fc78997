# Large files move in pieces, which the worker gathers

**The problem.** A write was one message of up to 100 MiB. The client, the scheduler and the worker each held all of it, and took turns: 80 MB/s, where loopback carries 3 GB/s. Larger files needed `sh` and `cat` in the sandbox.

| option | |
|---|---|
| A stream from the client | The gateway allows a call one request, which is how it bounds memory. A stream also dies with its scheduler. Not built. |
| Pieces written straight into the sandbox | One copy fewer. But a slow client would hold up pauses and snapshots, or they would find half a file. Not built. |
| **Keyed pieces, staged on the worker, and then the ordinary write** | Chosen. Each piece is a small call that any scheduler can repeat, and the write keeps its promises. |
| **Reads of a range, several at once** | Chosen for the other way. Each has the file's inode number and time of birth, so that parts of two files are never joined. |

100 MB through the Python SDK, with the client and every node on four cores of a machine whose load was 50 to 70. The builds ran in turn, three times, with three transfers each. `python -m benchmarks.transfers` has more sizes.

| MB/s, each run's range | before (`76097bc9`) | in pieces |
|---|---|---|
| in, by `write_file` | 66-70, 66-69, 70-72 | 188-216, 185-205, 212-252 |
| out, by `read_file` before and `download` now | 107-116, 111-123, 105-112 | 194-259, 158-187, 196-203 |

## What stands in the way

The profile is flat. Three sockets and two files each copy a byte in and out, and each process copies it once or twice more to decode and encode it. About half of the nodes' CPU is system calls, and a fifth is `memmove`.
Going much further needs a path that does not decode, such as a tunnel that is spliced to the file.

`read_file` still makes one call, since it must give one version of a file that is being replaced. Directories still go through a command's input, one MiB at a time, at 40 to 80 MB/s.
