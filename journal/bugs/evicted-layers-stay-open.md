# Evicted layers kept their room and their descriptors

**Found by** a model that tested snapshots. Scripts: `evicted_layers_never_leave_the_disk`, `worker_runs_out_of_descriptors_for_images`.

**How it showed.** With a cache of 96 MiB an idle worker took 386, and lost 4 of 16 snapshots. Another ran out of descriptors by its 83rd.

**Cause.** `swarmbox-images` closes an image's files when the kernel forgets its inode, and the kernel kept the name cached.

**Fix.** The worker looks the name up again once it has the file open, and the server denies it. The kernel then forgets the inode at its last close. An evicted layer is also truncated, so its room is free at once.

**Tests.** `TestTheServerClosesADisksFilesWithTheDisk`.

**Cost.** One more look-up for each mount.

**Not chosen.** A FUSE notification from the server waits for the directory's lock, which a look-up can hold while it waits for that server.
