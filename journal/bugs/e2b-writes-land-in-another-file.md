# E2B's writes landed in another file

**Found by** a model that tested the clients. Script: `sdk_e2b_file_calls_miss_their_files`.

**How it showed.** A write to `link/../f` succeeded and replaced another file, and a read of that path gave the old content. `remove` and `rename` missed in the same way.
`write_files` stored `"` as `%22`, and through JavaScript `\(` as `(`.

**Cause.** The proxy cleaned paths as text, except in reads. It read the names in a form by MIME's rules, and the SDKs write them by HTML's.

**Fix.** A `..` is left for the sandbox's kernel. A backslash is read as its SDK wrote it. A name in a form that has `%22`, or the escape of a control character, is refused.

**Tests.** `test_dots_after_a_link_lead_where_they_do_for_a_command`, `test_no_file_is_written_under_another_name`, and JavaScript's "backslashes in the names of several files".

**Cost.** Returned paths keep their `..`. A file that is really named `a%22b` must now be written in a call of its own.

**Not chosen.** Decoding the escapes. Neither SDK escapes `%`, so that would send the file `a%22b` to the wrong place instead.
