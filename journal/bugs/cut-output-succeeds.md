# Output that was cut or unread passed for a success

**How it showed.** `run_code_cuts_output_as_success`, `run_code_hides_unread_file`, `sdk_mini_swe_agent_cuts_submission` and `cli_exits_0_when_output_is_lost`.

**Cause.** `/run_code` left the limit at 1 MiB. It and the adapters ignored `truncated` and `unread_files`, and the console dropped every error of a write.

**Mend.** `/run_code` runs a program that succeeded again with the largest limit if its output was cut, and anything still missing is `Failed`. mini-swe-agent submits nothing that was cut, and Harbor's command fails. The command line's stdout keeps its first error, which ends the command. `run` and `results ID` fail if a program exited with 0 and output is missing.

**Test.** `TestOnlyAWholeAnswerIsASuccess`, `TestTheCommandLineFailsIfOutputIsMissing` and `test_mini_swe_agent_submits_nothing_that_was_cut`. Harbor's part has no test.

**Cost.** A program that prints over 1 MiB runs twice. Asking for 16 MiB each time would have reserved that much spool for every call.

**Broken by a non-author, and mended.** The second run had to fit in the first one's deadline. With `run_timeout` 30, a program that took 29 s and printed 2 MiB got a 504 every time. A request whose `run_timeout` is above its `compile_timeout` now asks for the largest limit at once, which reserves 16 MiB of spool for it (`TestASlowProgramThatPrintsMuchIsNoFaultOfThePlatform`). Two runs that each use all their time and are each slow to die can still miss the deadline.

The second run has since been [removed](run-code-runs-twice.md).
