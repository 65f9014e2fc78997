# A new life turned `exited` into `lost`

**How it showed.** `accepted_loss_turns_exited_into_lost`, and the check's plan *accept-loss*: statuses went back to `running`, or on to `lost`, 404 or 410.

**Cause.** The old disk's records were served as they were, and their incarnations got the usual verdict.

**Mend.** An earlier incarnation is *recovering* until the store has been indexed, the fence has passed, and its worker has published that it has no earlier news left. A worker that stays away
is waited for 90 s. Until then only a stored result is answered for, and the rest get 503.
With the checker's excuse gone, *ledger-loss-accepted* showed a 404 in the moment between the log's accepting a loss and the new life's first entry. A replica now reads nothing then.

**Test.** `TestANewLifeCallsNothingLostUntilItHasAskedEveryone`, `TestNothingIsReadBetweenAnAcceptedLossAndTheNewLife`, and `TestANewLifeGivesUpAWorkerThatStaysAway`.

**Cost.** Those reads, and lists, get 503 for 10 s or more. Two answers can still change, because only the lost disks knew them. A sandbox that read `lost` and whose result came late
reads `exited`. One that read `exited` reads `lost` if its result is only on a worker that stays away for 90 s, or has expired from the store.

**A non-author** saw every status stay `exited` through three repairs in a row. [Mended since](repair-changes-statuses.md): `exited` turns `lost` if the result is out of reach for too long, `lost` turns `exited` if its result had come late, and an expired sandbox can come back.
