RUN mkdir -p /under/sub /from && echo old >/under/f && ln /under/f /under/twin && chown 3:4 /under && chmod 750 /under && echo stage >/from/f
RUN --mount=type=cache,target=/under ls /under >/cache-had; touch /under/new
RUN --mount=type=tmpfs,target=/a/b stat -c '%a %u' /a /a/b >/tmpfs-was
RUN --mount=type=cache,target=/c/d,uid=7,gid=8,mode=0700 stat -c '%a %u:%g' /c /c/d >/cache-was; touch /c/beside
RUN --mount=source=private,target=/m --mount=source=a.txt,target=/file stat -c '%a %u %n' /m /m/* /file >/bound
RUN --mount=source=docs,target=/m/sub --mount=source=docs,target=/m ls /m/sub >/nested
RUN --mount=target=/m,rw touch /m/new; ls -A /m >/context
FROM base
WORKDIR /w
RUN --mount=from=base,source=/from,target=rel cp rel/f /from-stage
RUN --mount=source=docs,target=. ls >/over-workdir
