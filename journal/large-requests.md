# Large requests stay outside the memory that sandboxes have requested

**The problem.** A worker held a file or a command's stdin three times over: as it arrived, decoded, and on its way into the sandbox. No host could lend that for 100 MiB.
So the largest request of each kind went by the memory that was free, which may have been promised. With two workers in 2 GiB, two requests of 90 MiB lost a sandbox that stayed within its limit.

| option | |
|---|---|
| Borrow for every request | A worker that is full of idle sandboxes could never be sent a large file. |
| Pass the pieces straight into the sandbox | A call that broke would tear a file that is written in place, or end a keyed command's input early. A retry's digest would not be known until its end. |
| **Gather the pieces in one nameless file, and then act** | Chosen. It is in memory if the host can lend that, and else on the worker's disk, through its account. |

The scheduler sends pieces of just under 1 MiB, since a stream's window lets only one through in each round trip. A worker that lacks the call is sent the whole request.
Two mechanisms went: the exception for the largest request, and a worker's 400 MiB for keyed commands' stdin, which was outside the books too.

A file of 90 MiB from the Python SDK, four times in a row, on a machine at a load of over 200. Old and new took turns, three times each:

| | before | after |
|---|---|---|
| seconds for each write | 0.79-1.07 | 0.70-0.91 |
| the worker's peak RSS, MiB | 307-308 | 53-58, beside 90 in the file, which it has borrowed |

**What is left.** The client and the scheduler still hold the whole request, so the limit of 100 MiB stays, and most of the time is theirs. The worker's side has no such limit.
To lift it, give the public API a stream that carries the size first, and pass its pieces on as they come. A file's minute, `fileTime`, must then grow with its size.
