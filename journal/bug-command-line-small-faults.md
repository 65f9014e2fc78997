# Three small faults of the command line

| how it showed | cause | mend | test |
|---|---|---|---|
| `swarmbox results ID` of a lost sandbox said `not found`, as for one that is still running. | It passed on `GetResult`'s answer. | If there is no result it reads the status, and says `lost` as `--follow` does. | `TestCommandsReportALossRatherThanHang` |
| `printf x \| swarmbox exec -t ID -- wc -c` hung. | It ended the input with one Ctrl-D. In the middle of a line that only hands the line over. | It types two there. | `TestCommands/agent` |
| `swarmbox version >/dev/full` exited with 0, and so did `help`. | Only the commands that call a cluster checked their writes. | `main` checks those of every command. | `TestCommandsWithNoClusterFailOnAFullDisk` |

`GetResult` itself still answers `not_found`, with a message that says that the sandbox is lost. Its result can come late, and callers wait for it by asking again.

A terminal has no end of input, so a program that puts it in raw mode takes Ctrl-D as it likes, and can miss one that was typed before. No mend can change that but a refusal of `-t` with a pipe, which would break what works. [agents.md](../docs/agents.md) says to use `-i`.

**Cost.** `results ID` makes one more call if there is no result, and fails as unavailable if the status cannot be read.
