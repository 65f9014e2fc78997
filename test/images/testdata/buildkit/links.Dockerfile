RUN mkdir -p /real /into && ln -s real /to-dir && echo old >/real/f && ln -s /real/f /to-file && ln -s /made /dangling && ln -s /real/f /into/y.txt
COPY a.txt /to-dir
COPY private /to-dir/
COPY b.txt /to-file
COPY a.txt /dangling
COPY docs /into
COPY links /kept
COPY links/file /followed
COPY links/file /named/
COPY links/dir /followed-dir
COPY links/dir/x.md /through
WORKDIR /to-dir/sub
RUN pwd -P >where
