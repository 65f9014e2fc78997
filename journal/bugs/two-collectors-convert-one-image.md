# Two collectors converted one image, and a test failed by chance

**How it showed.** `TestTheRegistryIsReadOnceForAllWorkers` failed once on a stalled host.

**Cause.** Not proven, since the failure has not been seen again. A scheduler asked the second collector when the first had been silent for 2 s, and a stall of that length is enough for both to convert.

**Mend.** While a scheduler has no image for a name, it waits 8 s for the first collector. The ledger drops a collector that is silent for 5 s, so a longer stall can still make two conversions, which harms nothing but time.

**Test.** `TestAStalledCollectorKeepsTheImageThatItMayBeConverting`.

**Cost.** A paused collector delays the first use of its images by 8 s, and not 2.
