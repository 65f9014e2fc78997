RUN mkdir -p /d/empty && echo one >/d/a && ln /d/a /d/b && ln -s a /d/l && mkfifo /d/pipe && chown -h 3:4 /d/* && chmod 2750 /d/empty && chmod 700 /d
FROM scratch AS files
COPY docs /dev
FROM $BASE
COPY --from=base /d /whole
COPY --from=BASE d/l /followed
COPY --from=0 --chown=ann /d/[ab] /matched/
COPY --from=files / /files
COPY --from=base --parents /d/./empty /d/a /parents/
