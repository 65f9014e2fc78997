# Builds differed from BuildKit's in seven more ways

**Found by** a model that recorded trees from BuildKit 0.35.1, with runc 1.1.5, for twelve Dockerfiles. They had no scripts.

| how it showed | cause, now removed |
|---|---|
| A directory that a `RUN` had mounted over became root's, with mode 0755. | The mount's undoing used [the new rule for a copy's destination](copy-gives-wrong-modes.md). |
| In a child stage, its parent's `ARG` outranked an earlier `ENV`. | BuildKit applies the image's variables last at each `FROM`. |
| `COPY --exclude=*.md docs/* /b/` left out files that BuildKit copies. | Its patterns match only below a source. |
| A pattern with no match made its destination. | BuildKit does so only with `--parents`. |
| `--chmod=4755` made a setuid parent. | Parents get only the permission bits. |
| `ADD --chown` also gave away the directories that an archive only implies. | They are root's. |
| Two named sources that were hard links stayed linked. | BuildKit copies each by itself. |

**Test.** `TestBuildsGiveTheTreesThatBuildKitGave`, in which seven of the Dockerfiles showed these.

**Cost.** Cached copies are made once more.

**What failed.** Earlier tests had trees that were written from reading BuildKit's source. The first two rows came from fixes that passed those.
