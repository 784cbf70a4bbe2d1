#!/bin/sh
# Usage: build-release.sh COMMIT JOBS
# Builds the executable of an earlier release as build-releases/COMMIT/bin/paulimesh, for the tests of upgrades.
set -eu
if ! git cat-file -e "$1^{commit}" 2>/dev/null; then
  echo "The checkout lacks commit $1, so the tests of upgrades from it are skipped." >&2
  exit 0
fi
directory=build-releases/$1
mkdir -p "$directory/source"
git archive "$1" | tar --extract --directory "$directory/source"
cmake -G Ninja -S "$directory/source" -B "$directory" -DPAULIMESH_BUILD_TESTS=OFF \
  -DCMAKE_CXX_COMPILER_LAUNCHER="$(command -v ccache)"
cmake --build "$directory" --parallel "$2" --target paulimesh
