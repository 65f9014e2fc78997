# A status kept `result_lost` after a repair

**How it showed.** `status_keeps_result_lost_after_repair`.

**Cause.** Nothing cleared the flag.

**Mend.** A read that succeeds clears it, by ID or in a feed. A ledger's listing says whether the run has any such status, and only then does a scheduler report what it has read. The ledger writes only if that changes something.

**Test.** `TestAResultThatIsReadAgainNoLongerReadsAsLost`, and `TestAReaderReportsTheSoundResultsOfADamagedRun`.

**Cost.** One more call for each page of a damaged run. `result_lost` can go back to false.
