# A command that logs through a named pipe loses its last output

**Found by** a model that tested workers, with `tee_through_a_fifo_loses_output`.

**How it showed.** After `mkfifo p; tee log <p & exec >p`, a command exited with 0 and part of its output.

**Cause.** A command's exit waits only for a leftover process that reads an anonymous pipe: see `pipe_at` in the helper's `filters.c`.

**Fix.** It also waits for one that has a named pipe as its stdin, or as the first file that it opened (`cat p`).

**Test.** `TestAnExitWaitsForWhatCopiesANamedPipeToTheOutput`. The script says ok.

**Cost.** `server <fifo &` returns after 2 s if the server keeps the command's output, as under Docker.
