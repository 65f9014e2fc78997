# Images that Docker runs read `failed_to_start`

**How it showed.** Five did: a working directory under `/root` with another user, one under `/dev/shm`, and three users with numbers above 65,535 (`images_that_docker_runs_fail_to_start`).

**Cause.** The directory was entered as the user, by its whole path. `/dev` covered the one that the converter had made. A high number read as a user that does not exist.

**Mend.** The container's root enters the directory, following no link, and paths beneath it start from there. One under `/dev/shm` is made at the start.
The converter notes a user that no sandbox can have, and a create gets 400 unless it names another. So does a call whose own `user` is too high a number.

**Test.** `TestAWorkingDirectoryIsEnteredAsDockerDoes` and `TestAUserThatNoSandboxHasIsRefusedAtTheCreate`.

**Cost.** Three more system calls for each start or call in an image.

**Attacked by a non-author.** A user that replaced its working directory with a link into a closed one was refused. What was left was [mended later](working-dir-in-dev.md).
