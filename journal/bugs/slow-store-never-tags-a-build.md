# In a slow store, a build with a tag never ended

**Found by** a model that tested the fixes to the store. Its script is `slow_store_never_tags_a_build`.

**How it showed.** With 1.1 s for each request to S3, a cached build had not ended after 95 s. It now takes 63 s.

**Cause.** With its key and its stamp, a move needed about 22 round trips and 2 s more, all within one call of 15 s.

**Fix.** A move no longer reads the tag first, since it ignored the answer. The last collector that a scheduler asks has 45 s.
The move cannot go on after its call, as a snapshot's burial does, or a paused collector could undo a later one.

**Test.** `TestACallThatASlowStoreProlongsGetsThrough`.

**Cost.** With every collector silent, such a call fails 30 s later. A store that needs over 3 s for each request still moves no tag.
