# A built tag went back to its stale second copy

**Who found it.** A model that tested the operator's tools.

**How it showed.** `tag_goes_back_to_its_stale_second_copy`. One write of a tagged build failed, and the build succeeded. After damage to one object, the tag named the build before.

**Cause.** The retry found the first copy moved, and returned without writing the second.

**Fix.** Every replacement writes both copies.

**Test.** `TestARetryWritesBothCopiesOfABuiltTag`.

**Cost.** A tagged build that changes nothing writes its records again.
