# A spare init was thrown away if the last one was still leaving

**Found by** one run of `make test`: in `TestAnInitThatHasStayedShowsNothingOfItsLastSandbox` a sandbox had a new init, where one that may stay was expected.

**Cause, probably.** A spare's thread is known by being alone in its slot's cgroup. If the last sandbox's was still on its way out, the spare was dropped and a plain init made, which is right but wasteful.
With that branch logged, 1,200 tries of the test's first steps never took it. One run of the whole package did, once, with two processes in the cgroup. The failed run logged nothing, so this is the likeliest cause and not a proven one.
The other way to a plain init is a change of the host's root at that moment.

**Fix.** `FindInitThread` waits up to a second for the cgroup to have one thread. It costs nothing when that is already so.

**Test.** `TestAnInitsThreadIsFoundOnceTheLastInitHasLeft`. The test that failed is unchanged.
