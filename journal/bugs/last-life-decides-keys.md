# The last life's witnesses went on deciding keys

**How it showed.** `new_life_gives_a_key_two_sandboxes`: keys that were sent once had two programs alive at once.

**Cause.** A new life waited 10 s, and a witness votes for 60 s without its ledger.

**Mend.** A new life seats nobody for 90 s. Each worker's join names the last panel that it knew. The wait ends 10 s after the seats and sources of the latest such panel have all
published in the new life, since they have then stopped voting and their winners have been published.

**Test.** `TestANewLifeSeatsNobodyWhileTheLastWitnessesMayVote`.

**Cost.** The cell takes no key for 90 s if one of its last witnesses is away, or if every worker has restarted.

**A non-author** read this for a second repair and for stale reports of the last panel, and showed no break. The wait could be cut short only if every worker that knew the last panel were away, and an older panel's were all back.

**Slow ledger disks.** Before these mends, *ledger-loss-accepted* ran keys twice on a disk whose fsyncs took 1 s. A non-author ran it afterwards with `slow_disk` on all three replicas from 19 s to 37 s, once with 0.5 s and once with 1 s. No rule broke.
