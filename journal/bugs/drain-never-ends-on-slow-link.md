# A drain never ended on a slow link

**How it showed.** `drain_never_ends_on_slow_link`. With a round trip of over 1 s, an empty worker did not exit.

**Cause.** A drain ended only on the answer to the latest publish, and a later one was always on its way.

**Mend.** It ends on the answer to any draining publish, once the ledger has taken every change.

**Test.** `TestADrainEndsThoughALaterPublishIsOnItsWay`.

**Cost.** None.
