# A late consent approved the next loss

**How it showed.** `late_consent_approves_next_loss`: an `accept-loss` that was made while the group had a leader stayed, and approved the loss of two disks a minute later.

**Cause.** The file was empty, so it fitted any loss.

**Mend.** A replica writes `loss-found`, whose first line names the loss by the founding and the end of the log that would be kept. The operator renames it. Any other
`accept-loss` is ignored and logged. The ledger asks for its own consents through the same files (`raftlog/core/consent.go`).

**Test.** `TestAConsentIsForOneLoss`, `TestTheMachineAsksForConsent` and `TestTwoEmptyDisksNeedAnOperator`.

**Cost.** The procedure changes. A replica with a full disk cannot write the file, so the operator uses another replica's.
