# A second download spoiled a trial if a file had changed its kind

**Who found it.** A model that read the clients.

**How it showed.** A program replaced a file with a directory between two downloads to one target. The second raised `FileExistsError`, and in an adapter `SandboxLost`, so the program escaped its verdict.

**Cause.** Every local error but a long name was taken for the trainer's machine's, though an earlier download, or the archive itself, had put the obstacle there.

**Fix.** A directory replaces a file or an inward link, and a file replaces an empty directory. A member that fails because of its own name, kind or size is left out and named.
If the target itself is blocked by what an earlier download of the trial made, the copy fails and the trial stays scorable.

**Tests.** `test_no_program_spoils_its_trial_by_changing_a_files_kind` and `test_a_member_that_cannot_be_made_is_left_out`.

**Cost.** None.

**Not chosen.** Removing a directory with entries to make way for a file. A sandbox could then delete its caller's `.git`.
