# docs/development.md describes the targets and variables.
JOBS ?= $(shell nproc)
STAGE_JOBS ?= $(shell expr \( $(JOBS) + 2 \) / 3)
# A test may start a dozen processes, but cluster tests mostly wait for timeouts.
TEST_JOBS ?= $(shell expr $(JOBS) / 5 + 2)
FAULT_JOBS ?= $(shell expr $(JOBS) / 4 + 1)
LINT_JOBS ?= $(JOBS)
PYTHON ?= python3
MONOPROP_PYTHON ?= build-monoprop/bin/python
BENCH_ARGUMENTS ?=
PYTEST_ARGUMENTS ?=
FAULT_MARKERS ?= not slow

RELEASES := 09dfcf8 313fcf2 34befef
RELEASE_BINARIES := $(RELEASES:%=build-releases/%/bin/paulimesh)
VARIANTS := release asan tsan
DIRECTORY_release := build
DIRECTORY_asan := build-asan
DIRECTORY_tsan := build-tsan
SANITIZER_FLAGS := -g1 --param=ggc-min-heapsize=600000
OPTIONS_asan := -DPAULIMESH_SANITIZERS=address,undefined -DCMAKE_CXX_FLAGS="-Og -D_GLIBCXX_ASSERTIONS $(SANITIZER_FLAGS)"
# LLVM's runtime takes GCC's instrumentation, and is twice as fast as that of GCC 12.
OPTIONS_tsan := -DPAULIMESH_SANITIZERS=thread -DCMAKE_CXX_FLAGS="-O1 $(SANITIZER_FLAGS)" \
  -DPAULIMESH_SANITIZER_RUNTIME=/usr/lib/llvm-22/lib/clang/22/lib/linux/libclang_rt.tsan-x86_64.so
# The sanitizer runtimes of GCC 12 fail under the address randomization of some kernels.
PREFIX_asan = $(shell setarch -R true 2>/dev/null && echo setarch -R)
PREFIX_tsan = $(PREFIX_asan)
# The critical path of `make test` is the compute tests of tsan.
NICE_UNIT_TESTS = nice -n $(if $(filter tsan,$*),0,7)

CXX_DIRECTORIES := src tests/engine benchmarks/engine
CXX_FILES = $(shell find $(CXX_DIRECTORIES) -name '*.cc' -o -name '*.h')
PYTEST = .venv/bin/pytest -q -p no:cacheprovider --durations=5 $(PYTEST_ARGUMENTS)
CTEST = $(PREFIX_$*) ctest --test-dir $(DIRECTORY_$*) --output-on-failure --no-tests=error
TEST_STAGES := $(foreach kind,system unit compute,$(VARIANTS:%=test-$(kind)-%)) test-packaging test-python
# `make test` runs these in turn, so that no test with a real-time limit runs beside a compiler or a compute test.
TEST_PHASES := \
  "lint-format lint-python test-compute-tsan test-compute-asan test-packaging test-compute-release lint-cxx $(RELEASE_BINARIES)" \
  "test-system-release test-python $(VARIANTS:%=test-unit-%)" \
  "test-system-tsan test-system-asan" \
  "test-faults"

export CCACHE_BASEDIR := $(CURDIR)
export PAULIMESH_BINARY := $(CURDIR)/build/bin/paulimesh
export TSAN_OPTIONS := halt_on_error=1:atexit_sleep_ms=0:suppressions="$(CURDIR)/scripts/tsan-suppressions.txt"
export UBSAN_OPTIONS := print_stacktrace=1
MAKEFLAGS += --no-print-directory

.PHONY: build run test test-release test-faults bench lint lint-format lint-python lint-cxx format wheel deb constraints clean \
  $(TEST_STAGES) packages-build packages-test $(addprefix executable-,$(VARIANTS)) $(addprefix compile-,$(VARIANTS))

build: build/build.ninja
	cmake --build build --parallel $(JOBS) --target paulimesh

run: build
	build/bin/paulimesh run examples/hubbard.json

test: packages-test
	+scripts/run-test-phases.sh "$(MAKE) --jobs=$(STAGE_JOBS) --keep-going --output-sync=target JOBS=$$(( $(JOBS) / 2 + 1 )) \
	  TEST_JOBS=$(TEST_JOBS) FAULT_JOBS=$(FAULT_JOBS) LINT_JOBS=$(LINT_JOBS)" $(TEST_PHASES)

test-release:
	$(MAKE) --jobs=$(STAGE_JOBS) --keep-going --output-sync=target test-system-release test-unit-release \
	  test-compute-release test-python

bench: build $(MONOPROP_PYTHON)
	$(MONOPROP_PYTHON) -m benchmarks.compare $(BENCH_ARGUMENTS)

# Dependencies

packages-build packages-test: packages-%:
	@scripts/install-packages.sh $*

.venv/installed: pyproject.toml scripts/constraints.txt | packages-test
	$(PYTHON) -m venv .venv
	.venv/bin/pip install --quiet --constraint scripts/constraints.txt --upgrade pip
	.venv/bin/pip install --quiet --constraint scripts/constraints.txt --group dev
	touch $@

build-monoprop/bin/python: | packages-build
	$(PYTHON) -m venv build-monoprop
	$@ -m pip install --quiet --requirement benchmarks/requirements.txt || { rm -r build-monoprop; false; }

constraints: | packages-test
	$(PYTHON) -m venv --clear .venv
	.venv/bin/pip install --quiet --upgrade pip
	.venv/bin/pip install --quiet --group dev
	.venv/bin/pip freeze --all > scripts/constraints.txt

# Builds

CONFIGURE = cmake -G Ninja -B $(@D) -DCMAKE_CXX_COMPILER_LAUNCHER="$$(command -v ccache)"

build/build.ninja: | packages-build
	$(CONFIGURE)

build-%/build.ninja: | packages-test
	$(CONFIGURE) $(OPTIONS_$*) -DCMAKE_BUILD_TYPE=None -DCMAKE_UNITY_BUILD=ON

.SECONDEXPANSION:
$(addprefix executable-,$(VARIANTS)): executable-%: $$(DIRECTORY_$$*)/build.ninja
	cmake --build $(<D) --parallel $(JOBS) --target paulimesh

$(addprefix compile-,$(VARIANTS)): compile-%: executable-%
	$(NICE_UNIT_TESTS) cmake --build $(DIRECTORY_$*) --parallel $(JOBS)

build-releases/%/bin/paulimesh: | packages-build
	scripts/build-release.sh $* $(JOBS)

wheel: | packages-build
	CMAKE_BUILD_PARALLEL_LEVEL=$(JOBS) packaging/build-portable-wheel.sh dist

deb: build
	cpack --config build/CPackConfig.cmake -B dist

# Checks

lint: lint-format lint-python lint-cxx

lint-format: packages-test
	@clang-format-14 --dry-run --Werror $(CXX_FILES)

lint-python: .venv/installed
	.venv/bin/ruff check .
	.venv/bin/ruff format --check .
	.venv/bin/mypy

# Version 22 does not match the checks against system headers, which halves its time.
lint-cxx: packages-test executable-release
	@find $(CXX_DIRECTORIES) -name '*.cc' | xargs ls -S | xargs -P $(LINT_JOBS) -n 1 \
	  nice -n 19 clang-tidy-22 -p build --quiet --extra-arg=-Wno-unknown-warning-option --extra-arg=-fno-caret-diagnostics \
	  --extra-arg=-Wthread-safety

format: .venv/installed
	@clang-format-14 -i $(CXX_FILES)
	.venv/bin/ruff format .

$(addprefix test-unit-,$(VARIANTS)): test-unit-%: compile-%
	$(CTEST) --label-exclude compute --parallel $(TEST_JOBS)

$(addprefix test-compute-,$(VARIANTS)): test-compute-%: compile-%
	$(NICE_UNIT_TESTS) $(CTEST) --label-regex compute --parallel $(JOBS)

$(addprefix test-system-,$(VARIANTS)): test-system-%: executable-% .venv/installed
	PAULIMESH_BINARY=$(CURDIR)/$(DIRECTORY_$*)/bin/paulimesh $(PREFIX_$*) $(PYTEST) \
	  --numprocesses=$(TEST_JOBS) --dist=worksteal $(if $(OPTIONS_$*),-m "not large") --ignore=tests/faults tests

test-faults: executable-release .venv/installed $(RELEASE_BINARIES)
	$(PYTEST) --numprocesses=$(FAULT_JOBS) --maxschedchunk=1 -m "$(FAULT_MARKERS)" tests/faults

test-python: executable-release .venv/installed
	$(PYTEST) --numprocesses=$(TEST_JOBS) --dist=loadfile python/tests

test-packaging: compile-release .venv/installed
	$(PYTEST) packaging/tests

clean:
	rm -rf build build-* dist .venv
