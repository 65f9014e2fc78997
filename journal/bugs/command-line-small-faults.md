# Three small faults of the command line

| how it showed | cause | mend | test |
|---|---|---|---|
| `swarmbox results ID` of a lost sandbox said `not found`, as for one that is still running. | It passed on `GetResult`'s answer. | If there is no result it reads the status, and says `lost` as `--follow` does. | `TestCommandsReportALossRatherThanHang` |
| `printf x \| swarmbox exec -t ID -- wc -c` hung. | It ended the input with one Ctrl-D. In the middle of a line that only hands the line over. | It types two there. | `TestCommands/agent` |
| `swarmbox version >/dev/full` exited with 0, and so did `help`. | Only the commands that call a cluster checked their writes. | `main` checks those of every command. | `TestCommandsWithNoClusterFailOnAFullDisk` |

`GetResult` itself still answers `not_found`, with a message that says that the sandbox is lost. Its result can come late, and callers wait for it by asking again.

**What stays open.** A terminal's input cannot be closed, and Ctrl-D ends only one read. With the mend, `sh` still hangs if its last line has no newline, and `bash` hangs either way (`shell_on_a_terminal_misses_end_of_pipe`).
Two other mends were considered, and not built. Typing Ctrl-D again and again would send keys to a program in raw mode, and `bash` ignores it in the middle of a line. Refusing `-t` with a pipe would break the uses that work.

**Cost.** `results ID` makes one more call if there is no result, and fails as unavailable if the status cannot be read.
