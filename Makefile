# docs/development.md describes the targets and variables.
JOBS ?= $(shell nproc)
# A test may start a dozen processes, but cluster tests mostly wait for timeouts.
STAGE_JOBS ?= $(shell expr \( $(JOBS) + 7 \) / 8)
TEST_JOBS ?= $(shell expr $(STAGE_JOBS) + 1)
PYTHON ?= python3
MONOPROP_PYTHON ?= build-monoprop/bin/python
BENCH_ARGUMENTS ?=
PYTEST_ARGUMENTS ?=

VARIANTS := release asan tsan
DIRECTORY_release := build
DIRECTORY_asan := build-asan
DIRECTORY_tsan := build-tsan
OPTIONS_asan := -DPAULIMESH_SANITIZERS=address,undefined
OPTIONS_tsan := -DPAULIMESH_SANITIZERS=thread
# The sanitizer runtimes of GCC 12 fail under the address randomization of some kernels.
PREFIX_asan = $(shell setarch -R true 2>/dev/null && echo setarch -R)
PREFIX_tsan = $(PREFIX_asan)

CXX_DIRECTORIES := src tests/engine benchmarks/engine
CXX_FILES = $(shell find $(CXX_DIRECTORIES) -name '*.cc' -o -name '*.h')
PYTEST = .venv/bin/pytest -q -p no:cacheprovider --durations=5 $(PYTEST_ARGUMENTS)
# The longest stages start first.
TEST_STAGES := test-system-tsan test-unit-tsan test-system-asan test-system-release test-packaging test-unit-asan \
  test-python test-unit-release

export CCACHE_BASEDIR := $(CURDIR)
export PAULIMESH_BINARY := $(CURDIR)/build/bin/paulimesh
export TSAN_OPTIONS := halt_on_error=1:atexit_sleep_ms=0:suppressions="$(CURDIR)/scripts/tsan-suppressions.txt"
export UBSAN_OPTIONS := print_stacktrace=1
MAKEFLAGS += --no-print-directory

.PHONY: build run test test-release bench lint lint-format lint-python lint-cxx format wheel deb constraints clean \
  $(TEST_STAGES) packages-build packages-test $(addprefix compile-,$(VARIANTS))

build: build/build.ninja
	cmake --build build --parallel $(JOBS) --target paulimesh

run: build
	build/bin/paulimesh run examples/hubbard.json

test:
	$(MAKE) lint-format lint-python
	$(MAKE) --jobs --output-sync=target $(addprefix compile-,$(VARIANTS)) JOBS=$$(( ($(JOBS) + 1) / 2 ))
	$(MAKE) --jobs=$$(( $(STAGE_JOBS) + 1 )) --keep-going --output-sync=target lint-cxx $(TEST_STAGES)

test-release:
	$(MAKE) --jobs=$(STAGE_JOBS) --keep-going --output-sync=target test-system-release test-unit-release test-python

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
	$(CONFIGURE) $(OPTIONS_$*) -DCMAKE_BUILD_TYPE=None -DCMAKE_CXX_FLAGS="-O1 -g1 -D_GLIBCXX_ASSERTIONS"

.SECONDEXPANSION:
$(addprefix compile-,$(VARIANTS)): compile-%: $$(DIRECTORY_$$*)/build.ninja
	cmake --build $(<D) --parallel $(JOBS)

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

# It runs beside the tests, whose timeouts it must not affect.
lint-cxx: packages-test compile-release
	@find $(CXX_DIRECTORIES) -name '*.cc' | xargs ls -S | xargs -P $(JOBS) -n 1 \
	  chrt --idle 0 clang-tidy-16 -p build --quiet --extra-arg=-Wno-unknown-warning-option --extra-arg=-fno-caret-diagnostics \
	  --extra-arg=-Wthread-safety

format: .venv/installed
	@clang-format-14 -i $(CXX_FILES)
	.venv/bin/ruff format .

$(addprefix test-unit-,$(VARIANTS)): test-unit-%: compile-%
	$(PREFIX_$*) ctest --test-dir $(DIRECTORY_$*) --output-on-failure --no-tests=error --parallel $$(( 2 * $(TEST_JOBS) ))

$(addprefix test-system-,$(VARIANTS)): test-system-%: compile-% .venv/installed
	PAULIMESH_BINARY=$(CURDIR)/$(DIRECTORY_$*)/bin/paulimesh $(PREFIX_$*) $(PYTEST) \
	  --numprocesses=$(TEST_JOBS) --dist=worksteal $(if $(OPTIONS_$*),-m "not large") tests

test-python: compile-release .venv/installed
	$(PYTEST) --numprocesses=$(TEST_JOBS) --dist=loadfile python/tests

test-packaging: compile-release .venv/installed
	$(PYTEST) packaging/tests

clean:
	rm -rf build build-* dist .venv
