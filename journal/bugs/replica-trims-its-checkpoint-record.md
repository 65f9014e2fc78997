# A replica trimmed the record of its checkpoint

**How it showed.** `replica_trims_its_checkpoint_record`: after one failed write on a nearly full disk, the next start said that its log had lost its start.

**Cause.** The trim looked only at where entries begin. After a failed write they begin in a new file, so the file with the only record of the owner was removed.

**Mend.** The trim never passes the latest record that names the owner and the checkpoint.

**Test.** `TestTheRecordOfTheCheckpointIsNeverTrimmed`, and full disks in `TestFaults`.

**Cost.** At most one more file.
