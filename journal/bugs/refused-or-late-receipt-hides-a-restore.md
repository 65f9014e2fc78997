# A receipt that was refused, or landed late, hid a restore

**Found by** a model that tested the operator's tools: `refused_receipt_hides_a_restore`, `late_receipt_hides_a_restore`.

**How it showed.** A worker was [cut off just before a backup](cut-off-worker-vouches-for-a-backup.md), and ten of its results were stored and read. The restored ledger asked for no consent, and called them lost.
Either S3 had answered `SlowDown` for the object `receipt`, or a killed collector's write of it had landed 6 s late.

**Cause.** The receipt was one object. So an old write could replace a newer one, and results were acknowledged without it once it had failed, lest one object stop them all.

**Fix.** Each receipt is a new object, named for its life and its latest segment. A collector shows the latest of each life, and deletes those that its own have replaced.
No result is acknowledged until one is stored. The object that earlier versions kept is still read.

**Test.** `TestNoResultIsAcknowledgedWhileTheStoreRefusesReceipts`, `TestTheLatestReceiptOfEachLifeIsShownInWhateverOrderTheyLanded`. Both scripts pass with their faults aimed at every name that begins with `receipt`.

**Cost.** A deletion for each receipt, which nothing waits for, and a listing when a collector starts or a replica is back. While a store takes segments and refuses receipts, results stay in the spools and hold up later ones, and each retry stores them again: 2 MB of them grew a store by 8 MB in 20 s. A receipt whose deletion fails stays until the next listing.
An earlier version's collector does not see these receipts.

**What failed.** At first a receipt replaced those of its own version too. A model that tested the fix had a collector list its own write before the answer came, and delete it (`collector_deletes_its_own_receipt`).
Only names that sort earlier are replaced now: `TestACollectorThatListsItsOwnReceiptKeepsIt`.

**What lost.** To take turns over a fixed set of names, which needs no listing. A late write would still hit the latest now and then.
