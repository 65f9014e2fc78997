# An odd `/etc/passwd` read `failed_to_start`, and a link at `/mnt` was emptied

**How it showed.** Among [68 odd images](working-dir-in-dev.md), these ran otherwise than in Docker, and were not refused at their create.

| image | what happened | cause | mend |
|---|---|---|---|
| Its user is past the first MiB of `/etc/passwd` | `failed_to_start` | A start read no more. | It reads 4 MiB, a MiB at a time. An image with a larger `/etc/passwd` or `/etc/group` gets 400. |
| Its user's line has spaces around it | `failed_to_start` | They counted as part of the name. | The start and the converter both drop them. |
| `/etc/passwd` is a link, and the user's number is too high | `failed_to_start` | The converter looked only in a plain file. | It follows links, so the create gets 400. |
| Its user is in over 64 groups | The rest were dropped. | The list had that size. | It has the kernel's size, 65,536. |
| `/mnt` is a link | It was an empty directory. | The converter made room for a named root in every image. | The link stays. A start that shows a root there replaces it, without following it. |

**Test.** `TestOddTablesOfUsersAreReadAsInDocker` and `TestALinkAtMntStaysUnlessARootIsShownThere`. Each of their cases failed without the mend.

**Cost.** An image with a table of over 4 MiB used to run as root, and is now refused. The bound stays because a sandbox can make its own tables any size, and each of its commands reads them.
An image that was converted before this keeps its empty `/mnt`.

**Attacked by a non-author**, by reading: lines at the edges of pieces, endless links and a link at `/mnt` on an older worker. Nothing was found.
