# docs/development.md describes the targets and variables.
SHELL := bash
JOBS ?= $(shell nproc)
# The limit of each background stage. Several of them run at once.
BACKGROUND_JOBS ?= $(JOBS)
STAGE_JOBS ?= $(JOBS)
# A test may start a dozen processes, but cluster tests mostly wait for timeouts.
TEST_JOBS ?= $(shell expr $(JOBS) / 5 + 2)
FAULT_JOBS ?= $(shell expr $(JOBS) / 3 + 1)
PYTHON ?= python3
MONOPROP_PYTHON ?= build-monoprop/bin/python
BENCH_ARGUMENTS ?=
PYTEST_ARGUMENTS ?=
FAULT_MARKERS ?= not slow
# For the builds, .venv and the clusters of concurrent tests (journal/ci-disk.md).
MIN_FREE_GIB ?= $(shell expr 10 + $(JOBS) / 3)

VARIANTS := release asan tsan
DIRECTORY_release := build
DIRECTORY_asan := build-asan
DIRECTORY_tsan := build-tsan
# Without the prefix map, debug information and __FILE__ make ccache miss in each other checkout.
SANITIZER_FLAGS := -g1 -ffile-prefix-map=$(CURDIR)=. --param=ggc-min-heapsize=600000
OPTIONS_asan := -DPAULIMESH_SANITIZERS=address,undefined -DCMAKE_CXX_FLAGS="-Og -D_GLIBCXX_ASSERTIONS $(SANITIZER_FLAGS)"
# LLVM's runtime takes GCC's instrumentation, and is twice as fast as that of GCC 12.
OPTIONS_tsan := -DPAULIMESH_SANITIZERS=thread -DCMAKE_CXX_FLAGS="-O1 $(SANITIZER_FLAGS)" \
  -DPAULIMESH_SANITIZER_RUNTIME=/usr/lib/llvm-22/lib/clang/22/lib/linux/libclang_rt.tsan-x86_64.so
# The sanitizer runtimes of GCC 12 fail under the address randomization of some kernels.
PREFIX_asan = $(shell setarch -R true 2>/dev/null && echo setarch -R)
PREFIX_tsan = $(PREFIX_asan)

TIMED = TIMEFORMAT="Stage $@: %0R s elapsed, %0U s user, %0S s system"; time
# Stages without real-time limits get only the processor time that the others leave. Scheduling policies apply within
# one autogroup, so these stages must stay in the session of make (journal/ci-graph.md).
IDLE_POLICY := $(shell chrt --idle 0 true 2>/dev/null && echo chrt --idle 0 || echo nice -n 19)
BACKGROUND = $(TIMED) $(IDLE_POLICY)
# Stages with timeouts have the normal policy. A lock for each variant limits their load, and a failed stage does not
# block the next.
FOREGROUND = $(TIMED) flock --close build/$(or $*,release).lock

CXX_DIRECTORIES := src tests/engine benchmarks/engine
CXX_FILES = $(shell find $(CXX_DIRECTORIES) -name '*.cc' -o -name '*.h')
PYTEST = .venv/bin/pytest -q -p no:cacheprovider --durations=5 $(PYTEST_ARGUMENTS)
FAULT_PYTEST = $(PYTEST) --numprocesses=$(FAULT_JOBS) --maxschedchunk=1 tests/faults
# pytest exits with 5 if FAULT_MARKERS or PYTEST_ARGUMENTS select no script of a stage.
ALLOW_EMPTY = $(if $(filter-out not slow,$(FAULT_MARKERS))$(PYTEST_ARGUMENTS),|| [ $$? -eq 5 ])
QUICK_TESTS := tests/repository tests/input tests/local tests/cluster/test_jobs.py tests/cluster/test_stored_formats.py
CTEST = $(PREFIX_$*) ctest --test-dir $(DIRECTORY_$*) --output-on-failure --no-tests=error
# `make test` runs these groups one after another, and then the fault scripts. So no test with a timeout runs on a
# saturated machine (journal/ci-steadiness.md).
COMPUTE_STAGES := $(VARIANTS:%=test-compute-%) test-packaging
SYSTEM_STAGES := $(VARIANTS:%=test-system-%) $(VARIANTS:%=test-unit-%) test-python
RUN_PHASES = scripts/run-test-phases.sh "$(MAKE) --jobs=$(STAGE_JOBS) --keep-going --output-sync=target \
  BACKGROUND_JOBS=$$(( $(JOBS) / 2 + 1 ))"

export CCACHE_BASEDIR := $(CURDIR)
export PAULIMESH_BINARY := $(CURDIR)/build/bin/paulimesh
export TSAN_OPTIONS := halt_on_error=1:atexit_sleep_ms=0:suppressions="$(CURDIR)/scripts/tsan-suppressions.txt"
export UBSAN_OPTIONS := print_stacktrace=1
# OpenBLAS threads spin at their barriers, which makes NumPy over 20 times slower on a loaded machine.
$(addprefix test-system-,$(VARIANTS)) test-quick test-python: export OPENBLAS_NUM_THREADS := 1
MAKEFLAGS += --no-print-directory

.PHONY: build run check test test-release test-faults test-faults-realtime test-quick bench \
  lint lint-format lint-python lint-cxx format wheel deb constraints clean check-disk-space \
  $(COMPUTE_STAGES) $(SYSTEM_STAGES) test-faults-shared \
  packages-build packages-test $(addprefix executable-,$(VARIANTS)) $(addprefix compile-,$(VARIANTS))

build: build/build.ninja
	cmake --build build --parallel $(JOBS) --target paulimesh

run: build
	build/bin/paulimesh run examples/hubbard_80_steps.json

check: packages-test
	+$(RUN_PHASES) "lint-format lint-python test-quick test-unit-release test-compute-release"

test: check-disk-space packages-test
	+$(RUN_PHASES) "$(COMPUTE_STAGES) lint" "$(SYSTEM_STAGES)" test-faults-shared test-faults-realtime

test-release: packages-test
	+$(RUN_PHASES) "test-system-release test-unit-release test-compute-release test-python"

test-faults: packages-test
	+$(RUN_PHASES) test-faults-shared test-faults-realtime

bench: build $(MONOPROP_PYTHON)
	$(MONOPROP_PYTHON) -m benchmarks.compare $(BENCH_ARGUMENTS)

# Dependencies

check-disk-space:
	@scripts/check-disk-space.sh $(MIN_FREE_GIB) . "$${TMPDIR:-/tmp}"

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
	$(CONFIGURE) -DCMAKE_UNITY_BUILD=ON

# Only a compilation database. It lists each source separately, so clang-tidy also finds missing includes.
build-lint/build.ninja: | packages-test
	$(CONFIGURE) -DCMAKE_UNITY_BUILD=OFF

build-%/build.ninja: | packages-test
	$(CONFIGURE) $(OPTIONS_$*) -DCMAKE_BUILD_TYPE=None -DCMAKE_UNITY_BUILD=ON

# Most stages wait for this executable, so its build has the normal policy.
executable-release: build/build.ninja
	$(TIMED) cmake --build build --parallel $(JOBS) --target paulimesh paulimesh_other_release

executable-asan executable-tsan: executable-%: build-%/build.ninja
	$(BACKGROUND) cmake --build $(<D) --parallel $(BACKGROUND_JOBS) --target paulimesh

# ctest writes the lists of cases at its first call, which must not coincide with a second one.
$(addprefix compile-,$(VARIANTS)): compile-%: executable-% executable-release
	$(BACKGROUND) cmake --build $(DIRECTORY_$*) --parallel $(BACKGROUND_JOBS)
	$(CTEST) --show-only >/dev/null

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

# Version 22 does not match the checks against system headers, which halves its time. In `make test` it waits for the
# sanitizer builds, which have the longer chain of dependent stages.
lint-cxx: build-lint/build.ninja $(if $(filter test-compute-tsan,$(MAKECMDGOALS)),executable-asan executable-tsan)
	@ninja -C build-lint --quiet build.ninja
	@$(BACKGROUND) xargs --arg-file=<(find $(CXX_DIRECTORIES) -name '*.cc' | xargs ls -S) -P $(JOBS) -n 1 \
	  clang-tidy-22 -p build-lint --quiet --extra-arg=-Wno-unknown-warning-option --extra-arg=-fno-caret-diagnostics \
	  --extra-arg=-Wthread-safety

format: .venv/installed
	@clang-format-14 -i $(CXX_FILES)
	.venv/bin/ruff format .

$(addprefix test-unit-,$(VARIANTS)): test-unit-%: compile-%
	$(FOREGROUND) $(CTEST) --label-exclude compute --parallel $(TEST_JOBS)

$(addprefix test-compute-,$(VARIANTS)): test-compute-%: compile-%
	$(BACKGROUND) $(CTEST) --label-regex compute --parallel $(BACKGROUND_JOBS)

$(addprefix test-system-,$(VARIANTS)): test-system-%: executable-% executable-release .venv/installed
	$(FOREGROUND) env PAULIMESH_BINARY=$(CURDIR)/$(DIRECTORY_$*)/bin/paulimesh $(PREFIX_$*) $(PYTEST) \
	  --numprocesses=$(TEST_JOBS) --dist=worksteal -m "not realtime$(if $(OPTIONS_$*), and not large)" --ignore=tests/faults tests

test-quick: executable-release .venv/installed
	$(TIMED) $(PYTEST) --numprocesses=$(TEST_JOBS) --dist=worksteal -m "not large" $(QUICK_TESTS)

test-faults-shared: executable-release .venv/installed
	$(TIMED) $(FAULT_PYTEST) -m "($(FAULT_MARKERS)) and not realtime" $(ALLOW_EMPTY)

test-faults-realtime: executable-release .venv/installed
	$(TIMED) $(FAULT_PYTEST) -m "($(FAULT_MARKERS)) and realtime and not exclusive" $(ALLOW_EMPTY)
	$(TIMED) $(PYTEST) -m "($(FAULT_MARKERS)) and exclusive" tests/faults $(ALLOW_EMPTY)
	$(TIMED) $(PYTEST) -m realtime tests/cluster $(ALLOW_EMPTY)

test-python: executable-release .venv/installed
	$(FOREGROUND) $(PYTEST) --numprocesses=$(TEST_JOBS) --dist=loadfile python/tests

# scikit-build-core gives CMake a few seconds to answer, which the idle policy can exceed. A worker process has its own
# autogroup (conftest.py).
test-packaging: compile-release .venv/installed
	$(TIMED) $(PYTEST) --numprocesses=1 packaging/tests

clean:
	rm -rf build build-* dist .venv
