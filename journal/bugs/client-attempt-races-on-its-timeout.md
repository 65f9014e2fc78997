# An attempt of the Go client raced with the next for its timeout

**How it showed.** `make test` failed at `9dfc5f2`: the race detector stopped every test of `test/images`, after a scheduler had been slow enough to count as silent.

**Cause.** An attempt on a silent scheduler goes on beside the next. It read the loop's `timeout`, which the loop then lengthened.

**Mend.** Each attempt has its own copy. It costs nothing.

**Test.** `TestAnAttemptThatIsLeftBehindKeepsItsOwnTimeout`, under the race detector.

**Attacked by a non-author,** who read all that attempts share, and ran every call under the race detector while schedulers were paused in turn. There was one more race:
`Follow` wrote `Command.Pid` each time that it attached again, while its caller could be reading it. It now writes only a new value (`TestACommandsPidCanBeReadWhileItIsFollowed`).
