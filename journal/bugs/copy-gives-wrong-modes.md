# `COPY` and `ADD` gave other modes and owners than BuildKit's

**Found by** a model that tested builds against BuildKit. Scripts: `copy_makes_directories_with_the_wrong_mode`, `add_with_chmod_locks_an_archives_directories`, `chown_to_a_user_not_yet_made_fails`, `add_copies_an_xz_archive_unopened`.

**How it showed.** A new destination had its source's mode, `ADD --chmod=644` locked an archive's directories, an unknown `--chown` failed, and an xz archive with a filter was copied unopened.

**Cause.** Each was a guess at BuildKit's rule. The xz library's error for a filter that it lacks was taken for "no archive".

**Fix.** New directories get an octal `--chmod`, or 0755. Members keep their modes. An unknown name is root. An xz file with such a filter is refused with its line.

**Tests.** `TestDockerfiles`, "the modes of new directories", and `TestAnArchiveWithAnUnknownFilterIsNotTakenForAPlainFile`.

**Cost.** A misspelt `--chown` now gives root's files with no error, as BuildKit does.
