# Commands' output was dropped early

**Found by** a model that tested the core, and one that tested verdicts, with `small_prints_expire_early`, `background_command_pushes_out_newer_output`.

**How it showed.** 96 KB that was printed a byte at a time got 410. And a reader could not resume after 2 MB, beside a background command that had printed 31 MiB long before.

**Cause.** Each piece cost 96 bytes beyond its data. Unsent output of a `drop_unread` command was dropped only when that command itself printed more.

**Fix.** Pieces are joined up to 16 KiB, at two bytes for each change of stream. Output that may be dropped unread goes by its age, like any other.

**Test.** `TestOutputIsKeptHoweverSmallItsPieces`, `TestOldOutputThatMayBeDroppedUnreadGoesBeforeNewerOutput`.

**Cost.** Small pieces are copied.
