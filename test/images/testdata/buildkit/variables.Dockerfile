ARG GIVEN=default LEFT=left UNSET
ENV A=1 B=$A
ENV A=2 C=$A D="two words" E='$A' F=\$A G=${NONE:-x}${A:+y} H=${LEFT#l}${LEFT%t} I=${LEFT/e/E}
ENV OLD form with spaces
ENV SHADOWED=env
ARG SHADOWED=arg
ARG LATER=arg
ENV LATER=env
RUN echo "$GIVEN|$LEFT|${UNSET-unset}|${GLOBAL-unset}|$B|$C|$D|$E|$F|$G|$H|$I|$OLD|$SHADOWED|$LATER|$PATH|$HOME" >/first
ARG GLOBAL TARGETOS
WORKDIR /$GLOBAL/$TARGETOS
FROM base AS last
ARG TARGETSTAGE WHO=ann MODE=600
COPY --chown=$WHO --chmod=$MODE a.txt $LEFT/
RUN echo "$GIVEN|$TARGETSTAGE|$SHADOWED|${D-unset}|$PWD" >/second
RUN ["sh", "-c", "echo \"$0\" >/third", "$A"]
SHELL ["env", "VIA=shell", "sh", "-c"]
RUN echo $VIA \
  # a comment
  continued >/fourth
