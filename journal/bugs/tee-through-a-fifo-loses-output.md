# A command that logs through a named pipe loses its last output

**Found by** a model that tested workers, with `tee_through_a_fifo_loses_output`.

**How it showed.** After `mkfifo p; tee log <p & exec >p`, a command exited with 0 and part of its output.

**Cause.** A command's exit waits only for a leftover process that reads an anonymous pipe: see `pipe_at` in the helper's `filters.c`.

**Still open.** No fix has been tried. The script is in test/known.
