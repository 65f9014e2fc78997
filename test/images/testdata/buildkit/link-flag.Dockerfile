RUN mkdir -m 700 /there && touch /there/old
COPY --link docs /new/docs
COPY --link --chown=7:8 a.txt /owned/
COPY --link --chmod=600 a.txt /there/
# BuildKit merges layers with hard links, which show until a file is changed.
RUN find /new /owned -type f -exec touch {} +
