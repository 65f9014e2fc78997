# A sweep deleted an expired tag that was being built again

**Found by** a model that reviewed the design.

**How it showed.** With a sweep's deletions held up for all of a build, the tag was gone just after the build.

**Cause.** A sweep reads an expired record and then deletes it, and the store has no conditional deletion.

**Fix.** The record has two copies. The second now begins its three hours of grace only once the first has gone, so a late deletion takes at most one of those that a build writes.

**Not built.** Dooming the record first, as for a layer, would add a read to each step, and refuse its build for the 15 minutes of a doom.

**Test.** `TestASweepLeavesATagThatIsBuiltAgainMeanwhile`.

**Cost.** An expired second copy stays for about four more hours. A tag that meets this race has one copy until it is next built.
