# The clients took or ignored the wrong words

**Found by** a model that tested the clients.

| script | how it showed | cause and fix | test |
|---|---|---|---|
| `exec_takes_its_commands_flags` | `swarmbox exec ID test -d /missing` exited with 0. | Without `--`, the command's flags were read as ours. Ours now end at the command's name. | The test of `exec` in test/e2e |
| `snapshot_ignores_a_longer_keep` | `swarmbox snapshot --keep 100h SNAPSHOT` succeeded, and changed nothing. | That form only shows a snapshot. It now refuses `--keep` and `--key`. | The same |
| `sdk_token_with_a_line_end_blames_the_url` | With a token from a file, the SDK said that no scheduler answered. | gRPC refused the header. The token is now stripped. | `test_a_port_inside_is_reached_and_sees_no_token` |

**Cost.** A flag of `exec` can no longer follow the command.
