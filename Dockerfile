# docker build -t swarmbox .
# docker run --rm --privileged --network host swarmbox          # a whole cluster, on loopback
#
# A worker makes namespaces and cgroups, so it needs --privileged. The other roles need nothing.

FROM golang:1.26-trixie AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN make BUILD_FLAGS=-trimpath LINK_FLAGS=-s

# Sandboxes see this image's /usr. Build on it to give them more.
FROM python:3.13-slim-trixie
COPY --from=build /src/bin/swarmbox /usr/local/bin/swarmbox
VOLUME /var/lib/swarmbox
ENTRYPOINT ["swarmbox"]
CMD ["up", "--dir", "/var/lib/swarmbox/up"]
