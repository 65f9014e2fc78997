# A start and a file call gave up on the store

**Found by** a model that tested snapshots. Scripts: `store_outage_loses_a_job_that_brings_its_script`, `store_outage_blames_a_file_read_on_the_sandbox`.

**How it showed.** A job whose script was in `files` was accepted and lost. An idle sandbox's read got a final 409 that blamed its programs.

**Cause.** The worker fetched ahead only a program that is in the image. Neither deadline allowed for waits for the image.

**Fix.** The interpreter of a program in `files` is fetched before the create is accepted. A start that reaches its limit is extended by its image's waits. A file call that has waited for the image gets 503.

**Tests.** `TestAJobThatBringsItsScriptIsRefusedUntilTheInterpreterIsHere`, `TestAStartOutlastsAnOutage`, `TestAFileCallThatWaitedForItsImageIsNotBlamedOnTheSandbox`.

**Cost.** A neighbour's wait for the same image counts too.
