# One slow registry blocked every other image

**How it showed.** Four images that came at 1 KiB a second held all four places, though their callers had left (`slow_registry_blocks_other_images`).

**Cause.** A conversion kept its place for up to an hour, whoever waited.

**Mend.** One registry never has all the places. A conversion that nobody has asked about for a minute is given up when another needs its place.

**Test.** `TestASlowRegistryBlocksNoOther`.

**Cost.** A collector converts three images of one registry at once, and not four; with under six cores, one and not two.

**Attacked by a non-author.** Only by reading, which found nothing.

**A non-author's check.** The tests of `places_test.go` fail if the bound for a registry, the giving up of an unwanted conversion, or the bound on large trees is taken out.
