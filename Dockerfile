# `make image` builds this, and `make test-image` runs it. docs/kubernetes.md says how to use it.
#
# Sandboxes that name no image see the base's /usr. The base also needs sh, the public CAs for S3 and
# registries, and mkfs.ext4 for sandboxes that do name an image.
ARG BASE=docker.io/library/python:3.13-slim-trixie
FROM $BASE
RUN test -x /usr/sbin/mkfs.ext4 -a -s /etc/ssl/certs/ca-certificates.crt || \
	{ apt-get update && apt-get install -y --no-install-recommends e2fsprogs ca-certificates && rm -rf /var/lib/apt/lists/*; }
COPY bin/swarmbox /usr/local/bin/swarmbox
COPY bin/swarmbox-gvisor /usr/local/bin/swarmbox-gvisor
VOLUME /var/lib/swarmbox
ENTRYPOINT ["swarmbox"]
CMD ["up", "--dir", "/var/lib/swarmbox/up"]
