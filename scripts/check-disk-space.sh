#!/bin/bash
# Usage: check-disk-space.sh MIN_FREE_GIB DIRECTORY...
# Prints the free space at each DIRECTORY, and fails if it is below MIN_FREE_GIB.
set -eu -o pipefail

min_free_gib=$1
shift
for directory in "$@"; do
  free_gib=$(($(df --block-size=1M --output=avail "$directory" | tail -n 1) / 1024))
  echo "$free_gib GiB are free at $(realpath "$directory")"
  if [ "$free_gib" -lt "$min_free_gib" ]; then
    echo "error: the tests need $min_free_gib GiB there (MIN_FREE_GIB). Delete files, or lower JOBS." >&2
    exit 1
  fi
done
