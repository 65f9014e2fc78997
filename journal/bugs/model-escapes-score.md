# A model could fail its own sample, and so escape its score

**How it showed.** A command with a NUL, with half of a surrogate pair, or of 2 MB raised an error from the adapters. Inspect then fails the sample, and mini-swe-agent stops, with nothing scored. So did a path with a NUL in Inspect.

**Cause.** The platform's `BadRequest` is right for a trainer's mistake, but an adapter's commands are written by the model.

**Mend.** The three adapters give such a command the result of one that could not start. For the path, Inspect's raises the `ValueError` that Inspect shows to the model.

A file call that fails for a reason that Inspect has no name for, such as a full disk or a FIFO, raised a plain `OSError`, which failed the sample (`sdk_inspect_full_disk_fails_sample`). It is now a `ToolError` too, which the model is shown.

**Test.** The two tests of "text that is no command" in `test_adapters.py`. `test_a_model_cannot_fail_its_sample_with_a_full_disk_or_a_fifo`. Harbor's line has no test.

**Cost.** None.
