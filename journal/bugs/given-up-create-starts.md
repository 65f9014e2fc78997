# A create that was given up on started later, or ran on with no owner

**How it showed.** `sdk_cancelled_start_on_full_fleet_runs_later`, `sdk_cancel_with_many_doubts_raises` and `sdk_cancelled_keyed_start_runs_on`. The last broke the check's rule `sdk-leaves-nothing`. An interrupted `swarmbox run` had the first bug too.

**Cause.** Only a sandbox under its key keeps a create from starting late, and a sandbox needed room. And no answer said who had made a key's sandbox.

**Mend.** A batch of creates can be `void`. Any worker claims those keys as usual, with no room, and ends each winner at once as killed. The witnesses are unchanged. A cancelled run or start voids what is in doubt, and then kills what had got through.
A start with the caller's own key has a tag, which `Inspect` shows, and kills only a sandbox with that tag. It waits for the client's close, so that a start which is tried again after a timeout still gets a live sandbox. A start that cannot be undone makes the close raise.

**Test.** `test_what_is_cancelled_on_a_full_fleet_never_starts`, `test_a_cancelled_start_with_a_key_kills_only_what_it_made_and_nobody_took`, and the model, whose cancel now meets a full fleet.

**Cost.** Two fields in the API. Each voided key leaves a killed result in its feed. Another process that finds a sandbox by its key loses it when the client that made it and was cancelled closes, as it would if that one left its block.

**Attacked by a non-author,** on two cells, and nothing broke. A trainer that resumes runs a voided job under its next try, with no rerun counted. A `start` with a voided key gets a sandbox that reads `killed`, as after any cancel. A void leaves a live sandbox alone, gets 409 for another request, and needs no image. 20,000 voids took 1.1 s, and all their results were stored. A full spool refuses them (`TestAVoidCreateNeedsNoRoomButDoesNotOverfillTheSpool`).
