# A lost sandbox was scored

**How it showed.** Inspect scored lost sandboxes as wrong answers (`sdk_lost_sandbox_reads_as_ended`), and a forgotten one as a missing file (`sdk_forgotten_sandbox_reads_as_missing_file`).

**Cause.** The API gave 409 for both ended and lost, and 404 for both a sandbox and a file. The SDK told them apart with one more read, which could fail.

**Mend.** The code `lost`, which a scheduler gives for any call inside a sandbox that is lost or unknown. `Get`, `Kill` and `GetResult` still give 404 for an unknown ID. The SDK's `kill` accepts that, and `result` and Go's `WaitResult` report a loss. The adapters raise if a sandbox ends or a command is killed from outside. Inspect still scores a file call that the model's own programs held up.

**Test.** `TestACallInsideTellsALossFromAnEndAndFromAMissingFile`, and `test_adapters.py`.

**Cost.** A mistyped ID that is well formed reads as lost.

**Attacked by a non-author,** through Inspect, with and without an image. Programs killed and stopped all that they could, filled memory, disk and the table of processes, and removed the root. None made a call raise an error of the platform. A command's own text did: see [that bug](model-escapes-score.md).
