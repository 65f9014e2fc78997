# A late copy of a removal undid a later pull or build

**Found by** a model that tested faults, by reading. It had no script.

**How it would show.** An attempt of `RemoveImage` is held up, and its retry succeeds. The image is pulled or built again, and the first attempt then removes it. A scheduler's call to move a tag could do the same through a paused collector.

**Cause.** Nothing told a copy of a call from a new one. A directory store also went on with a call whose deadline had passed.

**Fix.** These calls have a key, which the clients or the scheduler draw. The store remembers each key and its answer for a day (`library/once.go`). No call to the store begins after its deadline.
A date was considered, as for `Drain`. It would compare a client's clock with a collector's.

**Tests.** `TestALateCopyOfARemovalUndoesNoLaterPull`, `TestALateCopyOfARemovalOrAMoveUndoesNoLaterBuild`.

**Cost.** A field in the API, and a read and a write for each such call. A call that never got an answer may still take effect later, and so may one over plain HTTP that has no key.
