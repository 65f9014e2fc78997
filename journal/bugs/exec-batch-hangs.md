# One local exception hung every exec of its batch

**How it showed.** An exec with a float for `max_output_bytes` hung, and so did its neighbours (`sdk_exec_hangs_on_local_error`).

**Cause.** The exception was raised in a callback, so no future was ever set.

**Mend.** An exception in one item goes to that exec alone. Any other ends all that are left.

**Test.** `test_a_local_error_spoils_no_other_exec`.

**Cost.** None.
