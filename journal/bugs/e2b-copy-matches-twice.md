# A template's `copy` matched its pattern a second time

**Found by** a model that tested builds against BuildKit, and by one that tested the clients. Scripts: `sdk_e2b_copy_by_pattern_drops_files`, `sdk_e2b_template_copy_gets_wrong_files`, `sdk_e2b_copy_refuses_ordinary_files`.

**How it showed.** `src/**/*.py` copied one file of four. A link, a file of uid 100000 and `$id.tsx` failed the build, and `~` became a directory.

**Cause.** The upload has only the SDK's matches, and the proxy selected from it again by Docker's rules.

**Fix.** The proxy copies the directory before the first wildcard, unpacks as root, escapes `$`, and makes a named link as a link.

**Tests.** `test_a_template_copies_just_what_its_sdk_has_selected`.

**Cost.** A link that is copied by its name takes a `RUN`.
