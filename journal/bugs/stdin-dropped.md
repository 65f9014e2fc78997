# Input was dropped or doubled

**How it showed.** With no fault, Python's `write` dropped input that a command was slow to read (`sdk_write_drops_stdin`). A second writer's bytes were swallowed (`sdk_second_writer_loses_stdin`), and `exec -i --key` run again doubled its input (`exec_run_again_doubles_its_input`).

**Cause.** The SDK ignored `unwritten`. Each handle kept its own offset into the whole input, and the worker skipped what lay below its own. A repeated start appended all its input again.

**Mend.** Each write has a [call ID](late-calls.md). The worker counts progress within that call and appends, and clients send it again until `unwritten` is 0. A handle that came from a start names itself in `starter`, and a command takes input from only one such.

**Test.** `TestEachWriteIsAppendedOnceWhoeverWroteBefore`, `TestAnExecThatIsRunAgainDoesNotRepeatItsInput`, `test_a_command_that_is_slow_to_read_gets_all_its_input` and `test_a_spawn_that_is_repeated_does_not_repeat_its_input`.

**Cost.** Two fields. A handle's first write needs one round trip less. A second `exec -t --key` can no longer type into a terminal that has had input: `attach -t` does.
