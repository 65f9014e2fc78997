COPY --parents docs/sub/z.md private/key /plain/
COPY --parents docs/./sub/*.md /pivot/
COPY --parents **/*.md /deep/
COPY --parents docs/sub /dir
COPY --parents a.txt /file
COPY --parents links/file links/dir /links/
COPY --parents --chown=ann --chmod=750 docs/sub/w.txt /owned/
COPY --parents --exclude=**/z.md docs /less/
COPY --parents none* /empty/
