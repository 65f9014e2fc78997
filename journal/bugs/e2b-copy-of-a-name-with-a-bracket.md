# A template's `copy` took every `[` for a wildcard

**Found by** a model that tested the clients.

**How it showed.** `copy("app/[[]id]", "/x")` made `/x/[id]/page` and not `/x/page`. A copy of the file `a[b` made its destination a directory.

**Cause.** The proxy cut a source at its first `*`, `?` or `[`, though the SDKs have escapes, and take an unclosed bracket as itself.

**Fix.** A part of the source is a plain name if it has no unescaped `*` or `?`, and the upload's first member has that name there. That also serves JavaScript's braces.

**Test.** `test_a_copys_source_may_have_brackets_in_its_name`.

**Cost.** None.
