# A Compose file that named `/dev/zero` or a pipe was read without end

**Cause.** Docker's parser reads whole each `.env`, `env_file`, `label_file`, `include` and `extends`. Files of secrets and configs were never read.

| option | verdict |
|---|---|
| A limit on the parser's memory and time | It names no file, a pipe takes the whole limit, and a slow host would refuse sound files. Not built. |
| The parser's hook for remote files | It gets relative paths without their directory, and never sees an `include`'s `env_file`. Not built. |
| **Check each file before the parser reads it** | Chosen. Each Compose file is parsed once more, following nothing, to find what it includes and extends. |

A file that changes between the two, or a file of `/proc` that is plain but endless, still gets through. Compose files must be trusted anyway.

Saving the same files in other ways found three unclear errors, for UTF-16 and Windows-1252, which now name the cause. A file of variables whose lines end in a lone CR is read as one line, by Docker's own parser, and we left that.

**Tests.** `TestAFileThatIsEndlessOrHugeIsRefusedUnread`, `TestFilesThatAreNotServedAreNotRead`, `TestAnEncodingThatCannotBeReadIsNamed`.
