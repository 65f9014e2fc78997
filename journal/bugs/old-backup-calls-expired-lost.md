# After a repair from a very old disk, sandboxes that had expired are called lost ([mended later](../tombstones.md#a-very-old-backup))

**How it showed.** By reading, and then in `old_backup_calls_expired_lost`. A sandbox is running when a backup is taken, and then exits. If the backup is restored after its result has expired, its feed says `lost`.
If its worker's incarnation ended over 7 days before, so does its status.

**Cause.** The old log has it as running, and a new life tells the feeds of each such sandbox whose result it does not find. Notes say that it has expired, but not that its feed's entry has.
After 7 days the lost history had forgotten the incarnation, so no notes name it at all.

**Attempts that failed.** Together they made the test pass. But each kept a true loss out of its feed, which is worse.

- Leave out of the feed what has expired, unless notes say that it exited. A loss that a first repair had guessed a few minutes before was then in no feed after a second.
- Take an incarnation that no new notes name as expired. With a fresh disk, whose log already has all the notes, a live sandbox then read `expired` and was in no feed.

A safe mend needs notes that say what the lost history has dropped from its feed, and which incarnations it has forgotten. Notes that are missing cannot stand for that, since the store may still be being restored.
That is a new mechanism in every repair, and was not built. A rebuild, which uses no old disk, does not have this bug.
