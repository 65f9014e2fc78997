# A working directory in `/dev`, or a user with a high number, read `failed_to_start`

**How it showed.** An image whose working directory was `/dev/work` did (`working_dir_in_dev_fails_to_start`). So did a create whose `user` was a name for a number above 65,535. Docker runs both.

**Cause.** [An earlier mend](valid-images-fail-to-start.md) made a working directory only under `/dev/shm`, and looked up only the image's own user.

**Mend.** It is made anywhere in `/dev`, but never through an entry that is there already, where Docker fails too. The converter lists every name with a high number, and a create that names one gets 400.

**Test.** `TestAWorkingDirectoryIsEnteredAsDockerDoes`, `TestAWorkingDirectoryIsNotMadeThroughWhatDevHasAlready` and `TestAUserThatNoSandboxHasIsRefusedAtTheCreate`.

**Cost.** An image's record has the list, of up to 16 KiB. Beyond that, such a name reads as an unknown user, unless it is the image's own.

**Attacked by a non-author.** Only by reading, which found nothing.

**Another ran 68 odd images**, and four of the kinds that Docker runs read `failed_to_start`:

- `WORKDIR /root` with another `USER`. The start was in the directory already, and entered it once more as the user. It now does not.
- A working directory that is a link into a closed directory, or into `/dev/shm`, as `/run/shm` is. The converter now resolves the links of those two kinds.
- `USER app:`, whose empty group now means none.

`TestOddWorkingDirectoriesAndUsersRunAsInDocker` failed for all four without that. It costs nothing.
What that run found in `/etc/passwd` and at `/mnt` is [mended apart](odd-users-and-mnt.md).
