# A run just after a push got the old image

**Who found it.** A model that tested the operator's tools.

**How it showed.** `run_after_a_push_gets_the_old_image`. With two schedulers and no fault, 10 of 10 runs had the image from before the push.

**Cause.** The pull went to one scheduler and the create to another, which uses its own answer for up to 10 s.

**Fix.** A pull returns its digest and the time of the registry's answer. Both clients send those with later creates of that name, as `after_pull`, which is no part of a key's fingerprint. A scheduler whose image is another and older asks its collector, and has that ask the registry if it is behind too. Only that create waits, so a false time harms nobody else.

**Test.** `TestACreateGetsNoEarlierImageThanAPullThroughAnotherScheduler`, and the SDK's `test_a_pull_is_sent_with_later_jobs_but_is_not_put_in_the_tag`.

**Cost.** Two fields in the API. Another client's create may still be up to 30 s behind a push.

**Options passed over.** Naming the digest in the create would give a keyed retry 409 once the tag had moved. A pull could wait until every scheduler's answer had expired, but that adds 10 s after each push, and fails when two schedulers ask different collectors.
