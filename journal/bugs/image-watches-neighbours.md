# A sandbox with an image and a root watched its neighbours

**How it showed.** It saw which files of the root they opened (`image_with_root_watches_neighbours`).

**Cause.** Watches for reads were allowed in every image, though the root at `/mnt` has shared inodes.

**Mend.** They are refused wherever a shared root can be seen.

**Test.** `TestAnImageCannotWatchItsNeighboursReadTheirRoot`.

**Cost.** Such a sandbox cannot watch its own files for reads either, like any without an image.

**Attacked by a non-author.** Only by reading, which found nothing.
