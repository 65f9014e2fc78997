# Indexing a large store again filled the ledger's memory

**How it showed.** A repair was timed on an hour of a full-size cell's results: 14.4 million, of 200 bytes each, in 14,400 segments from 1,000 workers. It had one collector and a directory for a store, on a busy machine.
A ledger replica grew to 3.8 GB and was still growing, and the leader changed several times.

**Cause.** Results came at about 70,000 a second, and a collector filed the feed's tail only every few seconds, which is about half as fast.

**Mend.** A collector that is indexing again files whatever is due before each few segments. The replica then stayed between 1.2 and 1.9 GB.

**Test.** `TestACollectorFilesTheFeedAsFastAsItIndexesAgain`.

**Cost.** The hour took about 220 s, where it had taken 200 s. No worker was fenced after the repair in either run.

At that rate a day takes about 90 minutes, and longer if results are large. A day was not run.
Losses and lists waited for that, until [a later mend](losses-wait-for-the-whole-store.md).

**Attacked by a non-author.** Only by reading, which found nothing.
