# A small sandbox's output was lost with a scheduler

**How it showed.** Readers of 64 MiB sandboxes got `Expired` when their scheduler died (`sdk_small_sandbox_loses_output`).

**Cause.** Such a sandbox keeps 2 MiB of what it has sent. gRPC's window grew beyond that in Python, and is 4 MiB in Go.

**Mend.** Both clients follow commands on a connection with a fixed window of 512 KiB.

**Test.** `test_a_small_sandbox_loses_no_output_with_its_scheduler`. The Go client's part has no test.

**Cost.** One more connection to a scheduler. One command's output moves at most 512 KiB in a round trip.
