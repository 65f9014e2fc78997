# A `RUN --mount` splits the hard links of the directory that it hides (open)

**Found by** a model that compared builds with BuildKit's source.

**How it shows.** After a step with a mount over `/cache`, a file there and its other name outside are two files. By reading, sockets there vanish, and holes are filled. Every name keeps its bytes.

**Cause.** A mount is two edits. The first removes the directory, and the second copies it back from the earlier image.

**Fix.** None was built. A layer can move a directory, so the first edit could move it below `/dev`, which a sandbox covers, and the second move it back.
That needs moves in `convert.Editor`, whose paths are those of the layers below, for nested mounts too, and the copy stays for files.

**Test.** `sdk_mount_splits_hard_links` (at 77872e88), which is expected to fail.
