# Good jobs got another job's error

**How it showed.** One job with 300,000 arguments failed the 20 beside it, and 500 valid jobs failed together (`sdk_bad_job_fails_its_neighbours`). The Go client had the same bug.

**Cause.** The gateway rejects a whole call for its count of values, and the clients gave that error to every job in it.

**Mend.** A call of several creates that is rejected as a whole is sent again in halves.

**Test.** `test_a_job_that_spoils_its_call_fails_alone` and `TestARequestThatSpoilsItsCallFailsAlone`.

**Cost.** None on the usual path.
