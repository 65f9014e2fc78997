COPY --exclude=*.md docs /top/
COPY --exclude=**/*.md docs /all/
COPY --exclude=*.md docs/* /matched/
COPY --exclude=sub docs/* /by-name/
COPY --exclude=*.txt a.txt /named/
COPY --exclude=sub --exclude=!sub/z.md docs /except/
COPY --exclude=* docs /none
ADD --exclude=y.txt docs /added/
