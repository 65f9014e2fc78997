# The Go client gave a feed up while the store failed one object

**How it showed.** By reading, and then in its test. One damaged object ended `Read` and `Follow` with `ErrUnavailable` after 30 s, though the cluster takes [10 minutes to call its results lost](outage-of-one-object.md).

**Cause.** Only the Python SDK knew the error's `object_failing`.

**Mend.** The Go client waits for such a feed for up to 30 minutes too. Any other failure has its own 30 s, counted afresh.

**Test.** `TestAFeedOutlastsAnObjectThatTheStoreIsFailing`.

**Cost.** A reader hears of such a store later. Its context still ends the wait, and a negative `RetryFor` still means no retry.
