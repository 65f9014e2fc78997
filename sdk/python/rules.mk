# The Python SDK's part of the repository's Makefile.

.PHONY: conformance e2b-upstream lint-python python-reference bench-python generate-python check-generated-python

VENV := $(CURDIR)/.venv
IN_SDK := cd sdk/python && PATH=$(VENV)/bin:$$PATH
PYTHON_TESTS_AT_ONCE ?= $(shell echo $$(( $$(nproc) < 16 ? 2 : 12 )))

fault-deps: $(VENV)/installed
lint: lint-python
generate: generate-python
check-generated: check-generated-python

# Other projects' clients, HumanEval and the SDK's own tests, on live clusters. Counts come last.
conformance: build gvisor $(VENV)/installed $(TOOLS)/e2b-js/installed $(TOOLS)/harbor/installed debian-image
	@scripts/need bash:bash curl:curl ps:procps busybox:busybox-static
	@$(IN_SDK) pytest -q -n $(PYTHON_TESTS_AT_ONCE) --dist worksteal

e2b-upstream: build $(VENV)/installed
	$(IN_SDK) python -m tests.e2b_upstream $(abspath $(CHECKOUT)) $(PYTEST_FLAGS)

lint-python: $(VENV)/installed
	$(IN_SDK) ruff format --no-cache --config pyproject.toml --check . ../../examples ../../internal/lab/rollouts
	$(IN_SDK) ruff check --no-cache --config pyproject.toml . ../../examples ../../internal/lab/rollouts
	$(IN_SDK) mypy --cache-dir $(VENV)/mypy-cache src tests benchmarks reference.py ../../examples ../../internal/lab/rollouts

python-reference: $(VENV)/installed
	$(IN_SDK) python reference.py >../../docs/python.md

bench-python: build $(VENV)/installed
	$(IN_SDK) python -m benchmarks.throughput

# Debian's python3 cannot make a virtual environment without a further package.
make_venv = python3 -c 'import ensurepip' 2>/dev/null || scripts/need python3-venv:python3-venv; \
	python3 -m venv --clear $(@D) && $(@D)/bin/pip install -q --disable-pip-version-check $(1) && touch $@

$(VENV)/installed: sdk/python/pyproject.toml
	$(call make_venv,-e 'sdk/python[dev]')
	@# With recorded replies it needs none of its clients for models, which are large.
	$(@D)/bin/pip install -q --disable-pip-version-check --no-deps mini-swe-agent==2.4.6 || { rm $@; false; }

$(TOOLS)/e2b-js/installed: sdk/python/rules.mk
	@scripts/need node:nodejs npm:npm
	npm install --silent --no-audit --no-fund --no-save --prefix $(@D) e2b@2.68.0 && touch $@

# Harbor needs Python 3.12. Without one, its tests are counted as unsupported.
PYTHON_312 = $(shell for python in python3 python3.13 python3.12 $$(ls -dr "$$(pyenv root 2>/dev/null)"/versions/3.*/bin/python 2>/dev/null); do \
	"$$python" -c 'import sys, ensurepip; sys.exit(sys.version_info < (3, 12))' 2>/dev/null && echo "$$python" && break; done)
$(TOOLS)/harbor/installed: sdk/python/pyproject.toml
	python='$(PYTHON_312)'; [ -z "$$python" ] || { "$$python" -m venv --clear $(@D) && \
		$(@D)/bin/pip install -q --disable-pip-version-check harbor==0.26.0 -e sdk/python && touch $@; }

# The other frameworks that need it. NeMo Gym's sandboxes use none of its dependencies, which are large.
FRAMEWORK_PINS := sdk/python/tests/conformance/frameworks-constraints.txt
$(TOOLS)/frameworks/installed: sdk/python/pyproject.toml $(FRAMEWORK_PINS)
	python='$(PYTHON_312)'; [ -z "$$python" ] || { "$$python" -m venv --clear $(@D) && \
		$(@D)/bin/pip install -q --disable-pip-version-check -c $(FRAMEWORK_PINS) verifiers renderers swe-rex uv -e sdk/python && \
		$(@D)/bin/pip download -q --disable-pip-version-check -c $(FRAMEWORK_PINS) -d $(@D)/wheels certifi && \
		$(@D)/bin/pip install -q --disable-pip-version-check -c $(FRAMEWORK_PINS) --no-deps nemo-gym && touch $@; }

# SWE-ReX's server, for the test image's Python.
$(TOOLS)/swe-rex/installed: $(VENV)/installed $(FRAMEWORK_PINS) | debian-image
	rm -rf $(@D) && $(VENV)/bin/pip install -q --disable-pip-version-check --target $(@D) --only-binary :all: -c $(FRAMEWORK_PINS) swe-rex \
		--python-version $$(tar tzf $(TOOLS)/debian.tar.gz | sed -n 's|.*usr/bin/python\(3\.[0-9]*\)$$|\1|p') --no-warn-conflicts && touch $@

.PHONY: frameworks
frameworks: build $(TOOLS)/frameworks/installed $(TOOLS)/swe-rex/installed
	@$(IN_SDK) pytest -q -n 3 tests/conformance/frameworks.py

# An old compiler, since newer ones write code that refuses any protobuf library older than they are.
PROTOC_VENV := $(TOOLS)/python-protoc
protoc_python = $(PROTOC_VENV)/bin/python -m grpc_tools.protoc -Iswarmbox/_proto=proto/api/v1 \
	--python_out=$(1) --pyi_out=$(1) swarmbox/_proto/api.proto

$(PROTOC_VENV)/installed:
	$(call make_venv,grpcio-tools==1.62.3 'setuptools<80')

.PHONY: python-setup
python-setup: $(VENV)/installed $(TOOLS)/e2b-js/installed $(TOOLS)/harbor/installed $(PROTOC_VENV)/installed
python-setup: $(TOOLS)/frameworks/installed $(TOOLS)/swe-rex/installed

generate-python: $(PROTOC_VENV)/installed
	$(call protoc_python,sdk/python/src)

check-generated-python: $(PROTOC_VENV)/installed
	@fresh=$$(mktemp -d) && trap 'rm -rf "$$fresh"' EXIT && $(call protoc_python,"$$fresh") && \
		diff -rq -x '__*' "$$fresh/swarmbox/_proto" sdk/python/src/swarmbox/_proto || \
		{ echo "run make generate"; exit 1; }
