# A list of images left out one that was in use

**Found by** a model that tested the fixes to the store. Its script is `list_omits_an_image_in_use`. It was never released.

**How it showed.** With a directory store on btrfs, 15 of 63 lists lacked a name whose record was being rewritten. On tmpfs none did.

**Cause.** An object is now replaced by a rename, which moves its entry on btrfs. POSIX lets a listing miss such an entry.

**Fix.** `Find` lists the folder twice. A lock on the folder would let a paused collector stop all the others.

**Test.** `TestFindMissesNoObjectThatIsReplacedMeanwhile`.

**Cost.** Listings of a directory take twice as long. A name can still be missed if it is rewritten during both of them. Creates rewrite one every 10 s.
