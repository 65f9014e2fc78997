# A command that logs through a named pipe loses its last output

**Found by** a model that tested workers, with `tee_through_a_fifo_loses_output`.

**How it showed.** After `mkfifo p; tee log <p & exec >p`, a command exited with 0 and part of its output.

**Cause.** A command's exit waits only for a leftover process that reads an anonymous pipe: see `pipe_at` in the helper's `filters.c`.

**Fix.** It also waits for one that has a named pipe as its stdin, or as the first file that it opened (`cat p`).

**Test.** `TestAnExitWaitsForWhatCopiesAPipeToTheOutput`. The script says ok.

**Cost.** `server <fifo &` returns after 2 s if the server keeps the command's output, as under Docker.

## Filters that the first fix missed

**Found by** a model that tested the clients, with `filter_in_a_function_loses_output`: a filter that is a grandchild, that reads another descriptor, or that follows 16 other leftovers.

**Cause.** The helper read only its first 16 children, and two of their descriptors. Whatever it had not read, it took for no filter.

**Fix.** It reads all the descriptors of every process that is newer than the command. Any pipe counts, unless the process has both of its ends. Past 4,096 reads it waits.
A first version looked for the command's output only as stdout or stderr, and the same model broke it with `filter_that_writes_to_fd_3_loses_output`.

**Tests.** Six more cases, and `TestAnExitDoesNotWaitForAServerThatOnlyHoldsTheOutput`. Both scripts say ok.
The test needed its filter to get a CPU within 2 s. It now runs a case once more if its output was lost after all of that wait.

**Cost.** A command that leaves a process behind reads two links of each process in its sandbox. A server that keeps the command's output, and reads a pipe from its own child, returns after 2 s as under Docker.
