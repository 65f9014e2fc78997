COPY --chown=ann docs /name/deep
COPY --chown=ann:staff a.txt /both/f
COPY --chown=5 a.txt /number/
COPY --chown=7 a.txt /known-number/
COPY --chown=:staff a.txt /group/
COPY --chown=not-yet a.txt /unknown/
COPY --chown=3:4 private /name
COPY --chmod=640 docs /octal/deep
COPY --chmod=4755 a.txt /setuid/f
COPY --chmod=u=rwX,go=rX private /symbolic/
COPY --chmod=777 --chown=ann links /links/
USER ann
COPY a.txt /still-roots/
WORKDIR /anns/dir
RUN id -u >ids; id -G >>ids; umask >>ids; echo $HOME >>ids
USER 12:13
WORKDIR /numbers
RUN id -u >ids; id -G >>ids; echo $HOME >>ids
USER 12
WORKDIR /no-group
RUN id -G >ids
