# A template's `copy` with a mode locked its directory

**Found by** a model that tested the fixes of builds. Script: `sdk_e2b_copy_with_a_mode_locks_its_directory`.

**How it showed.** After `copy("key", "/app/conf/key", mode=0o600)`, the user could not enter `/app`.

**Cause.** `COPY --chmod` had been made to give its mode to the directories that it makes, as BuildKit's does, and a template's `copy` is a `COPY`.

**Fix.** A `copy` that has a mode first makes the directories above its destination.

**Test.** `test_a_copys_mode_is_not_for_the_directories_above_it`.

**Cost.** One more step in the build for each such `copy`.

**The fix missed a case**, which a model that tested it saw. With a variable in the destination, it made a directory named `$W`, and still locked the real ones. The path now goes through an `ARG`. Test: `test_a_copys_destination_may_have_a_variable`.
