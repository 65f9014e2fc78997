# A build missed a push while the collectors restarted

**Who found it.** A model that tested the operator's tools.

**How it showed.** `build_misses_a_push_while_collectors_restart`. 35 s after a push, with no collector for 2 s, a pull, a build and a create all succeeded with the old image.

**Cause.** When no collector answered, a scheduler used its last answer, however old that was, and even for a pull.

**Fix.** A pull of a tag is never answered from memory, and a build retries. For creates, the last answer is extended only if the tag has been in use throughout.

**Test.** `TestWithoutCollectorsOnlyATagInUseIsAnsweredFromMemory`.

**Cost.** While all collectors are down, a tag that a scheduler has not used for 30 s gets 429.

**What is left.** A tag in steady use keeps its last image through an outage of all collectors, as it does through one of the registry. Refusing it would stop every run that names a tag.
