ADD packed/a.tgz /plain
ADD packed/*.tgz a.txt /mixed/
ADD --chown=ann:staff packed/a.tgz /owned/
ADD --chmod=700 packed/a.tgz /mode/deep/
ADD --unpack=false packed/a.tgz /whole/
ADD packed /in-a-directory
RUN for f in /whole/a.tgz /in-a-directory/a.tgz; do test -s $f && : >$f; done; mkdir -p /over/top/f; echo old >/over/top/old
ADD packed/a.tgz /over
