#!/bin/sh
# Fuzzes the job file and OpenQASM parsers under AddressSanitizer and UBSan. Needs clang and libclang-rt-dev.
# Usage: tests/input/fuzz_parsers.sh [SECONDS] [LIBFUZZER_OPTION...]
set -eu
cd "$(dirname "$0")/../.."
seconds=${1:-60}
[ $# -eq 0 ] || shift
cmake -B build/fuzz -G Ninja -DCMAKE_CXX_COMPILER=clang++ -DCMAKE_BUILD_TYPE=RelWithDebInfo \
  -DPAULIMESH_BUILD_TESTS=OFF -DPAULIMESH_SANITIZERS=address,undefined,fuzzer-no-link
cmake --build build/fuzz --target job_reader_fuzz
mkdir -p build/fuzz/corpus
exec build/fuzz/bin/job_reader_fuzz -max_total_time="$seconds" -rss_limit_mb=8192 -use_value_profile=1 \
  -artifact_prefix=build/fuzz/ "$@" build/fuzz/corpus tests/input/fuzz_seeds
