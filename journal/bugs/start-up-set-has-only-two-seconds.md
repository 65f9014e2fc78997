# A start-up set often had only the first 2 s

**How it showed.** `TestWhatWasReadFirstIsFetchedBeforeALaterStart` failed 3 times of 12, with twelve clusters on two cores. The later start had fetched 0.1 to 1.4 MB of the 3 MB that the first had read.

**Cause.** A worker reports what was read after 2 s, and again after 10 s. The test took the first record for the whole.
Waiting would often not have helped: a layer that was whole by then was not reported, and a worker fetches the rest of an image from 5 s after its launch.

**Mend.** A mount decides once, before its first read, which layers it will report. A read notes all its missing chunks before it waits for them. The test waits for a record of all that was read.

**Test.** `TestFirstReadsAreReportedThoughTheRestOfTheLayerHasComeSince`. Under the same load the first test then failed once in 12, before it came to the record: its disk took 28 s for an fsync, and the conversion outlasted its patience.

**Left.** A collector stores a layer's record at most once a minute, and waits 0.5 s for the store when it first needs it. A start that misses the record is only slower.
