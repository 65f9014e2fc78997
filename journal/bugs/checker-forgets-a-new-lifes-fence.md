# The checker blamed a new life for an exit that raced its fence

**How it showed.** *ledger-loss-accepted* failed once, in `P10.in-time`. A payload said that it was about to exit 0.67 s after the ledger was started again, and was gone 31 ms later.
In that moment its worker heard of the new life and killed all its sandboxes, so it read `lost`. Any scenario with a repair could fail so, and more often on a busy machine.

**Cause.** The checker was wrong. It takes an exit as recorded if its worker had a second with no fence, and it expected no fence until 7 s into an outage. A new life's comes at once.
At `8b3fe9f` the exits of an earlier life's last seconds were not judged at all.

**Mend.** `racedNewLife`: the payload's word alone does not show that an exit was recorded, if its process was still there when the ledger was started again, and finished within 5 s of that.
Such a sandbox must still reach its feed, and one that read `exited` must still have its result. An exit that was over before the restart is judged as before.

**Test.** The story `acceptedLoss` has such an exit, and failed without the mend. Two planted bugs hold the excuse to its time. The failed run's history now passes.
