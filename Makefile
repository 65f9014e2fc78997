TOOLS := $(CURDIR)/.tools
export PATH := $(TOOLS):$(PATH)
# Reports name the commit that was measured, so stamp it in whatever GOFLAGS says.
IN_GIT := $(shell git rev-parse HEAD >/dev/null 2>&1 && echo true || echo false)
# Go stamps none in a git worktree, so swarmbox version has its own.
COMMIT := $(shell git describe --always --abbrev=12 --exclude='*' --dirty=+changes 2>/dev/null)

.PHONY: build demo quick test test-deps lint go-test generate check-generated clean

build:
	go generate ./internal/worker/runtime/linux/helper ./internal/worker/warm/guest ./internal/lab/payload
	CGO_ENABLED=0 go build -buildvcs=$(IN_GIT) $(BUILD_FLAGS) -ldflags '$(LINK_FLAGS) -X main.commit=$(COMMIT)' -o bin/swarmbox ./cmd/swarmbox
	CGO_ENABLED=0 go build -buildvcs=false $(BUILD_FLAGS) -ldflags '$(LINK_FLAGS)' -o bin/swarmbox-compose ./cmd/swarmbox-compose

# Workers look for gVisor beside their executable. Only sandboxes that ask for it need it: see docs/gvisor.md.
.PHONY: gvisor
gvisor: bin/swarmbox-gvisor/runsc
bin/swarmbox-gvisor/runsc: $(shell find tools/runsc -type f)
	tools/runsc/build $(@D)

demo: build
	bin/swarmbox demo

# quick needs no root, and none of its tests waits on the wall clock: they have no time, or their own.
QUICK_PACKAGES := claim/... results/segment ledger/state ledger/raftlog/core sandbox proxy/runcode scheduler/placement \
	scheduler/dispatch timing worker/admission worker/lease lab/bench/report lab/bench/workload lab/history lab/history/check \
	async/batch memory/... process/version rpc/credentials rpc/redial topology wal
quick:
	go test -skip TestSyncedRecordsSurviveAnySequenceOfFaults $(addprefix ./internal/,$(QUICK_PACKAGES)) ./test/imports
	GOGC=400 go test ./internal/lab/simulation -run TestPromisesHold -seeds 8

# test is everything that must pass, and installs what it needs. It runs as root on Linux.
test:
	@scripts/test

# All that the tests install or build, so that none of it happens beside a running cluster.
.PHONY: test-setup go-test-shared go-test-timed
test-setup: begin-debian-image
	@scripts/need bash:bash curl:curl ps:procps node:nodejs npm:npm spin:spin unshare:util-linux
	@$(MAKE) -s -j test-deps guest-deps debian-image build $(TOOLS)/staticcheck $(addprefix $(TOOLS)/,$(PROTO_TOOLS)) python-setup
	go test -race -exec true ./... >/dev/null
	@sync # or the tests' fsyncs wait for what the builds wrote

# A host that is short of CPU accepts only what it can start in time.
.PHONY: starved-test
starved-test: build
	test/starved/run slow_host
	test/starved/run slow_host --stolen

# Each known issue has a test that shows it. This fails if one gives no verdict, or if they and docs/known-issues.md disagree.
.PHONY: known
known:
	test/known/run

# Most packages' tests start whole clusters, so each package gets about four cores.
TEST_PACKAGES_AT_ONCE ?= $(shell echo $$(( ($$(nproc) + 3) / 4 )))
TEST_PACKAGES ?= $(filter-out %/test/faults %/test/siege,$(shell go list ./...))
# These hold real sandboxes to deadlines. Other packages' tests can stall every start on the machine,
# which no fault of theirs explains, so they come last, one at a time.
TIMED_PACKAGES := %/internal/lab/bench %/test/e2e %/test/planted
# These race a worker against sandboxes that take memory or disk as fast as they can, so it must have a CPU. They come last too.
TIMED_RUNTIME_TESTS := 'PeaksDoNotFitTogetherTakeTurns|ASandboxThatFillsTheDiskIsEvicted'
# These take minutes, so they come first.
LONG_PACKAGES := %/runtime/linux %/raftlog/core %/test/images %/test/operator %/internal/wal
# By default the race detector maps its shadow memory anew for each buffer over 64 KiB. Each page then interrupts every CPU, which
# under a hypervisor stalls all tests at once. With this it writes over that memory, and finds the same races.
export GORACE := clear_shadow_mmap_threshold=67108864
go_test = $(if $(2),go test -race -count=1 -timeout 60m -p $(1) $(2) $(3))

go-test: go-test-shared go-test-timed
go-test-shared: test-deps
	$(call go_test,$(TEST_PACKAGES_AT_ONCE),$(filter $(LONG_PACKAGES),$(TEST_PACKAGES)) $(filter-out $(LONG_PACKAGES) $(TIMED_PACKAGES),$(TEST_PACKAGES)),-skip $(TIMED_RUNTIME_TESTS))
go-test-timed: test-deps
	@sync
	$(call go_test,1,$(filter $(TIMED_PACKAGES),$(TEST_PACKAGES)))
	$(call go_test,1,$(filter %/runtime/linux,$(TEST_PACKAGES)),-run $(TIMED_RUNTIME_TESTS))

# The fault suites hold the system to deadlines, so they run alone and without the race detector.
# The short one keeps its filesystems in memory, where no other program can stall them all at once.
# FAULT_FLAGS="-at-once 6" runs more side by side than one for every two cores.
.PHONY: fault-test long-fault-test soak fault-deps
fault-test: fault-deps
	TMPDIR=$$(scripts/memory-dir) go test -count=1 -timeout 80m -v ./test/faults $(FAULT_FLAGS)

# The scenarios of the soak that docs/guarantees.md names.
NAMED_SOAK = $(shell for name in $(basename $(notdir $(wildcard test/faults/soak/*.json))); do \
	grep -qF "*$$name*" docs/guarantees.md && echo $$name; done | paste -sd'|')
long-fault-test: fault-deps
	TMPDIR=$$(scripts/memory-dir) go test -count=1 -timeout 80m -v ./test/faults -suites soak -run 'TestScenarios//^($(NAMED_SOAK))$$' $(FAULT_FLAGS)

soak: fault-deps weed
	go test -count=1 -timeout 8h -v ./test/faults -suites scenarios,soak $(FAULT_FLAGS)

# test-upgrade runs the rolling restart under the checker, from the build of commit FROM into this one.
.PHONY: test-upgrade
test-upgrade: build fault-deps
	@test -n "$(FROM)" || { echo "say which commit to upgrade from: make test-upgrade FROM=COMMIT"; exit 1; }
	rm -rf out/upgrade && git clone -q . out/upgrade && git -C out/upgrade checkout -q $$(git rev-parse $(FROM)) && $(MAKE) -C out/upgrade build
	mv out/upgrade/bin/swarmbox bin/swarmbox-old && rm -rf out/upgrade
	bin/swarmbox bench test/faults/scenarios/rolling-restart.json --tls --binary bin/swarmbox-old

# Of the independent check, make test runs only the test of its judge. See test/independent/README.md.
.PHONY: independent test-judge
CHECK ?= all
independent: build gvisor $(CURDIR)/.venv/installed test-judge
	@scripts/need nft:nftables mkfs.ext4:e2fsprogs busybox:busybox-static ip:iproute2 nsenter:util-linux /usr/bin/python3:python3 /usr/bin/f2py3:python3-numpy
	python3 test/independent/run.py $(CHECK)
test-judge:
	python3 test/independent/run.py self-test

# See docs/rollouts.md.
.PHONY: rollouts
rollouts: build fault-deps debian-image
	go run ./internal/lab/rollouts $(ROLLOUTS)

# This measures a scheduler's memory, which the race detector would multiply.
.PHONY: siege
siege:
	go test -count=1 -v ./test/siege

fault-deps:
	@scripts/need gcc:gcc nft:nftables mkfs.ext4:e2fsprogs busybox:busybox-static /usr/bin/f2py3:python3-numpy

test-deps: fault-deps begin-debian-image
	@scripts/need gcc:gcc python3:python3 chromium:chromium ip:iproute2 nsenter:util-linux strace:strace patch:patch
	@scripts/need /usr/bin/python3:python3 busybox:busybox-static /usr/bin/isympy3:isympy3
	@$(MAKE) -s -j $(TOOLS)/weed $(TOOLS)/helm gvisor # side by side, since each takes a minute or more

lint: $(TOOLS)/staticcheck check-generated
	@unformatted=$$(gofmt -l $$(go list -f '{{.Dir}}/*.go' ./...)) && test -z "$$unformatted" || \
		{ echo "run gofmt -w on:" $$unformatted; exit 1; }
	go vet -tags known ./...
	GOOS=darwin GOARCH=arm64 go vet ./cmd/swarmbox
	test/known/run -j 0
	staticcheck ./...

PROTO_TOOLS := buf protoc-gen-go protoc-gen-go-grpc protoc-gen-go-vtproto protoc-gen-grpc-gateway protoc-gen-openapiv2

generate: $(addprefix $(TOOLS)/,$(PROTO_TOOLS))
	cd proto && buf generate

check-generated: $(addprefix $(TOOLS)/,$(PROTO_TOOLS))
	@fresh=$$(mktemp -d) && trap 'rm -rf "$$fresh"' EXIT && cp -r proto/. "$$fresh" && \
		(cd "$$fresh" && buf generate) && diff -rq proto "$$fresh" || { echo "run make generate"; exit 1; }

$(TOOLS)/%: tools/go.mod
	cd tools && GOBIN=$(TOOLS) go install $$(go list tool | grep '/$*$$')
	@touch $@

clean:
	rm -rf bin dist out $(TOOLS)

# release leaves in dist/ what users install, for this machine's architecture. None of it needs a compiler.
.PHONY: release test-release
release: BUILD_FLAGS := -trimpath
release: LINK_FLAGS := -s
release: build gvisor $(TOOLS)/python-build/installed
	scripts/release $(TOOLS)/python-build/bin/python
$(TOOLS)/python-build/installed:
	$(call make_venv,build)

test-release: release
	scripts/test-release

# The container image. ENGINE can also be docker or buildah.
.PHONY: image test-image
ENGINE ?= podman
IMAGE ?= swarmbox
image test-image: BUILD_FLAGS := -trimpath
image test-image: LINK_FLAGS := -s
image: build gvisor
	$(ENGINE) build $(if $(BASE),--build-arg BASE=$(BASE)) --tag $(IMAGE) .

test-image: build gvisor debian-image
	@scripts/need podman:podman buildah:buildah runc:runc busybox:busybox-static
	scripts/test-image $(TOOLS)/debian.tar.gz

# The Helm chart is linted and rendered, and its commands are run as processes. Helm has a module of its own.
.PHONY: test-helm
test-helm: build $(TOOLS)/helm
	@scripts/need ip:iproute2 unshare:util-linux
	cd test/helm && test -z "$$(gofmt -l .)" && go vet . && \
		IN_OWN_NAMESPACES=1 PATH="$(CURDIR)/bin:$$PATH" go test -count=1 -exec 'unshare --net --mount' .
$(TOOLS)/helm: test/helm/go.mod
	cd test/helm && CGO_ENABLED=0 GOBIN=$(TOOLS) go install tool

include sdk/python/rules.mk

# SeaweedFS, the S3 server of the tests, has a module of its own: its dependencies are many.
.PHONY: weed
weed: $(TOOLS)/weed
$(TOOLS)/weed: tools/weed/go.mod
	cd tools/weed && CGO_ENABLED=0 GOBIN=$(TOOLS) go install tool

# The tests' Debian image takes about a minute to build, so make test begins it early, in the background.
.PHONY: debian-image begin-debian-image
debian-image:
	@mkdir -p $(TOOLS) && flock $(TOOLS)/debian.lock $(MAKE) -s $(TOOLS)/debian.tar.gz
begin-debian-image:
	@scripts/need mmdebstrap:mmdebstrap docker-registry:docker-registry fsck.erofs:erofs-utils
	@$(MAKE) -s debian-image >/dev/null 2>&1 &
$(TOOLS)/debian.tar.gz: scripts/debian-image
	scripts/debian-image $@

.PHONY: bench-runtime bench-rivals test-cgroup-v2 test-cgroup-v2-core
bench-runtime:
	@scripts/need bwrap:bubblewrap crun:crun runc:runc
	go generate ./internal/worker/runtime/linux/helper
	go run ./internal/lab/startbench

# crun supports cgroup v1 or v2, but not both at once. So on a host with both, its mount namespace shows only v1.
bench-rivals:
	@scripts/need crun:crun runc:runc
	go generate ./internal/worker/runtime/linux/helper
	unshare --mount sh -c 'umount -q /sys/fs/cgroup/unified; go run ./internal/lab/startbench -image -seconds 3 rate rate rate'

test-cgroup-v2:
	scripts/test-cgroup-v2

test-cgroup-v2-core:
	GUEST_TIME=30m scripts/test-cgroup-v2 core

.PHONY: guest-deps
guest-deps: $(TOOLS)/guest-kernel
	@scripts/need gcc:gcc qemu-system-x86_64:qemu-system-x86 mke2fs:e2fsprogs busybox:busybox-static
$(TOOLS)/guest-kernel:
	scripts/guest-kernel $@

.PHONY: fuzz simulate models
FUZZ_FOR ?= 30s
fuzz:
	scripts/fuzz $(FUZZ_FOR) $(TEST_PACKAGES)

SEEDS ?= 300
simulate:
	GOGC=400 go test -count=1 -timeout 0 ./internal/lab/simulation -seeds $(SEEDS)
	go test -count=1 ./internal/lab/simulation/traffic ./internal/claim

MODEL_SIZES ?= models/small.txt
models:
	@scripts/need spin:spin gcc:gcc
	models/check $(MODEL_SIZES)

# Ray, for comparison; see journal/baseline.md.
.PHONY: bench-ray
bench-ray: $(TOOLS)/ray/installed
	@scripts/need bwrap:bubblewrap
	@$(TOOLS)/ray/bin/python scripts/ray_tasks.py
$(TOOLS)/ray/installed:
	$(call make_venv,ray==2.61.0)
