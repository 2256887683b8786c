# Tools that these targets install go under .tools, which needs no root access.
TOOLS := $(CURDIR)/.tools
export PATH := $(PATH):$(TOOLS)/bin:/usr/sbin
LINT_ENVIRONMENT := $(TOOLS)/python-lint
PYTHON_LINTERS := mypy==2.5.0 ruff==0.17.8
TARGET_DIRECTORY := $(or $(CARGO_TARGET_DIR),target)
INSTALL_ROOT := $(or $(CARGO_INSTALL_ROOT),$(CARGO_HOME),$(HOME)/.cargo)
PYTHON_SOURCES = $(shell git ls-files '*.py' ':!:**/tests/**' ':!:tests/**' ':!:bindings/python/**' ':!:examples/next-word/**' ':!:verifier/**')
PEERS_MANIFEST := benchmarks/peers/Cargo.toml
FUZZ_MANIFEST := fuzz/Cargo.toml
PYTHON_ENVIRONMENT := $(TOOLS)/python

# Cargo sizes its own parallelism; `make --jobs` only sets how many targets run at once.
unexport MAKEFLAGS MFLAGS

.PHONY: build install test-enclave-build test-constant-time demo test build-tests test-rust test-service test-other-suites test-doc build-seeds test-seeds build-fuzz fuzz test-verifier test-python test-system test-monitoring test-mobile test-aarch64 bench-mobile lint lint-docs lint-python licenses

# Builds onesum and onesum-enclave.
build:
	cargo build --release --locked --package onesum
	enclave="$$(scripts/build-enclave)" && install "$$enclave" $(TARGET_DIRECTORY)/release

# Installs both in $(INSTALL_ROOT)/bin.
install: build
	cargo install --locked --path crates/onesum --root "$(INSTALL_ROOT)"
	install $(TARGET_DIRECTORY)/release/onesum-enclave "$(INSTALL_ROOT)/bin"

# Runs a round with dropouts on a temporary local cluster, and shows the verified result.
demo: build
	$(TARGET_DIRECTORY)/release/onesum simulate scenarios/demo.toml --report $(TARGET_DIRECTORY)/demo-report.json

# Runs every test, against real etcd, S3, HAProxy and nginx servers. A suite that fails skips no other.
test: test-rust test-verifier test-python
ifneq ($(filter test,$(MAKECMDGOALS)),)
MAKEFLAGS += --keep-going
endif

# Every test target uses this selection of packages and features, so nothing is compiled twice.
build-tests:
	scripts/install-test-servers
	cargo build --workspace --all-features --locked --lib --bins --tests

# Cargo runs its suites in turn, and `service` takes as long as all the others, so `make --jobs` may run it beside them.
CARGO_TEST := cargo test --workspace --all-features --locked --no-fail-fast
test-rust: test-service test-other-suites test-doc

# One thread forks every test's nodes. More tests at once lengthen both its queue and each fork, until rounds time out.
test-service: build-tests
	$(CARGO_TEST) --test service -- --test-threads $$(($$(nproc) < 8 ? $$(nproc) : 8))

test-other-suites: build-tests
	suites="$$(scripts/list-test-suites)" && $(CARGO_TEST) --lib --bins $$(echo "$$suites" | sed '/^service$$/d; s/^/--test=/')

test-doc: build-tests
	$(CARGO_TEST) --doc

# Runs SEEDS in the deterministic simulation, on every core.
SEEDS := 0..1800
test-seeds: build-seeds
	$(TARGET_DIRECTORY)/release/onesum-dst run $(SEEDS)

build-seeds:
	cargo build --release --locked --package onesum-dst

# Runs each of FUZZ_TARGETS for FUZZ_SECONDS on one core. Sanitizers need a nightly toolchain.
FUZZ_TARGETS := $(basename $(notdir $(wildcard fuzz/src/bin/*.rs)))
FUZZ_SECONDS := 600
FUZZ_OPTIONS := --sanitizer none --codegen-units 16
fuzz: $(addprefix fuzz-,$(FUZZ_TARGETS))
fuzz-%: build-fuzz
	cargo fuzz run $(FUZZ_OPTIONS) $* -- -max_total_time=$(FUZZ_SECONDS) -max_len=150000 -timeout=30

build-fuzz: fuzz/Cargo.lock
	command -v cargo-fuzz >/dev/null || cargo install --locked --root $(TOOLS) cargo-fuzz
	cargo fuzz build $(FUZZ_OPTIONS)

# Tests the independent verifier against the test vectors, and against the debug build of onesum.
test-verifier: export ONESUM_BINARY ?= $(TARGET_DIRECTORY)/debug/onesum
test-verifier: build-tests $(PYTHON_ENVIRONMENT)/installed
	$(PYTHON_ENVIRONMENT)/bin/pytest verifier --numprocesses auto --maxprocesses 4 --dist loadfile

# Tests the Python package, the Flower integration and the example against real processes.
test-python: build-tests $(PYTHON_ENVIRONMENT)/installed
	bindings/python/install-development-build $(PYTHON_ENVIRONMENT)
	$(PYTHON_ENVIRONMENT)/bin/pytest bindings/python --numprocesses auto --maxprocesses 4 --dist loadfile
	$(PYTHON_ENVIRONMENT)/bin/python -m mypy.stubtest onesum._native

# Runs deployments under real faults of disks, networks and users, and the known issues. Needs root.
test-system: build-tests $(PYTHON_ENVIRONMENT)/installed
	bindings/python/install-development-build $(PYTHON_ENVIRONMENT)
	scripts/test-system $(PYTEST_OPTIONS)

# Checks the enclave's dependencies, and that two clean builds give one measurement.
test-enclave-build:
	scripts/check-enclave-build

# Checks that no branch or address of the compiled cryptography depends on a secret. Needs Valgrind and x86_64.
test-constant-time:
	cargo build --release --locked --package onesum-crypto --example secret_flow
	valgrind --quiet --num-callers=30 --suppressions=crates/onesum-crypto/examples/secret_flow.supp \
		$(TARGET_DIRECTORY)/release/examples/secret_flow

# Checks the alert rules, and the status page in a browser. Needs Chromium.
test-monitoring: build-tests
	scripts/test-monitoring

# Runs the Kotlin and Swift bindings against local clusters. Needs micromamba, and root or user namespaces.
test-mobile: build-tests
	scripts/test-mobile

# Runs the test vectors and the client on 64-bit Arm under qemu. Needs micromamba.
test-aarch64:
	scripts/test-aarch64

# Times the Kotlin binding against the Rust client.
bench-mobile:
	scripts/build-mobile
	cargo bench --locked --package onesum-mobile --bench overhead

# Checks formatting, lints, documentation links and Python types.
lint: $(LINT_ENVIRONMENT)/installed fuzz/Cargo.lock lint-python lint-docs
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --all-features --locked -- -D warnings
	cargo fmt --manifest-path $(PEERS_MANIFEST) --check
	cargo clippy --manifest-path $(PEERS_MANIFEST) --target-dir $(TARGET_DIRECTORY) --locked -- -D warnings
	cargo fmt --manifest-path $(FUZZ_MANIFEST) --check
	cargo clippy --manifest-path $(FUZZ_MANIFEST) --target-dir $(TARGET_DIRECTORY) -- -D warnings
	RUSTDOCFLAGS='-D warnings' cargo doc --workspace --lib --no-deps --all-features --locked
	$(LINT_ENVIRONMENT)/bin/ruff check .
	$(LINT_ENVIRONMENT)/bin/ruff format --check .
	$(LINT_ENVIRONMENT)/bin/mypy --ignore-missing-imports --disallow-untyped-defs $(PYTHON_SOURCES)

lint-docs:
	python3 scripts/check_links.py
	python3 scripts/generate_journal_index.py --check
	python3 scripts/generate_known_issues.py --check

lint-python: $(PYTHON_ENVIRONMENT)/installed
	MYPYPATH=bindings/python/python $(PYTHON_ENVIRONMENT)/bin/mypy --config-file bindings/python/pyproject.toml bindings/python examples/next-word
	$(PYTHON_ENVIRONMENT)/bin/mypy --config-file verifier/pyproject.toml verifier

# Checks the licence and origin of every dependency against deny.toml.
licenses:
	command -v cargo-deny >/dev/null || cargo install --locked --root $(TOOLS) cargo-deny
	cargo deny --locked check licenses sources

fuzz/Cargo.lock: Cargo.lock
	cp $< $@

$(LINT_ENVIRONMENT)/installed: Makefile
	python3 -m venv $(LINT_ENVIRONMENT)
	$(LINT_ENVIRONMENT)/bin/pip install --quiet $(PYTHON_LINTERS)
	touch $@

$(PYTHON_ENVIRONMENT)/installed: bindings/python/requirements-dev.txt examples/next-word/requirements.txt
	python3 -m venv $(PYTHON_ENVIRONMENT)
	$(PYTHON_ENVIRONMENT)/bin/pip install --quiet --disable-pip-version-check --no-compile --requirement $<
	touch $@
