# After a power loss, one silent witness kept its cell from taking keys for over 10 s

**How it showed.** In *everything-at-once*, when [one witness was late](worker-waits-for-anothers-sandboxes.md). With every node restarted but one frozen witness, the first key took 11 s.

**Cause.** The ledger takes 3 s to seat other witnesses. Those then [wait 5 s for the third disk](old-witness-disks-forget-unpublished-keys.md), which is needed in case the other two are old.
But those 5 s began only when the first call to the silent witness had timed out, and ended only when a later one had. That made them over 8 s.

**Mend.** The 5 s begin when two disks have answered, and a call that is still open at their end is given up.
That still left 10.7 and 11.5 s in 2 runs of 8, when a witness was asked just before it heard of the new epoch. Such a one is now asked again within the same try, and 8 runs of 8 took 8.3 to 8.5 s.

**Test.** `TestTheWaitForAThirdDiskBeginsWhenTwoAreBack`.

**Cost.** A silent third witness has 5 s to come back, as one that refuses connections had.

**A non-author** checked by reading that the 5 s begin only once two disks are sealed against the old epoch, and ran the simulation of old disks with other seeds. Nothing was found.
