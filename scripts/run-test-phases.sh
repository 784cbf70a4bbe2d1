#!/bin/bash
# Usage: run-test-phases.sh MAKE_COMMAND PHASE...
# Runs MAKE_COMMAND for each PHASE, a list of targets, even after a failure. The output ends with the stages' times and
# a summary of the failures in about 4 kB, since a CI service may show no more. The stages get a TMPDIR of their own. It
# is deleted at the end or, after a failure, moved to build/failed-tests.
set -u -o pipefail

make_command=$1
shift

# `cluster up` reserves ports in this directory, which must stay shared with the user's other clusters.
port_registry=$(realpath "${TMPDIR:-/tmp}")/paulimesh-ports-$UID
mkdir -p "$port_registry"
TMPDIR=$(mktemp --directory --tmpdir paulimesh-XXXX) || exit 1
export TMPDIR
trap 'rm -rf --one-file-system "$TMPDIR"' EXIT
chmod 1777 "$TMPDIR" # Some fault scripts act as a user other than root.
ln -s "$port_registry" "$TMPDIR"
log_path=$TMPDIR/make.log
export PAULIMESH_FAILURE_SUMMARY_DIRECTORY=$TMPDIR/failure-summaries # conftest.py writes a file for each failure.
mkdir "$PAULIMESH_FAILURE_SUMMARY_DIRECTORY"

print_failures() {
  echo "Failures, whose temporary files are in build/failed-tests:"
  grep --text -E 'Test +#.*\*\*\*|^make.*: \*\*\* ' "$log_path" | cut -c 1-140 | head -n 6
  grep --text -E -A 2 ': (error: |Failure$)' "$log_path" | cut -c 1-200 | head -c 600
  grep --text -E '^(FAILED|ERROR) ' "$log_path" | sed 's/ - .*//; s/^[^ ]* [^:]*:://' | head -c 600
  echo
  echo "$(grep --text -c -E '^(FAILED|ERROR) ' "$log_path") failures in pytest;" \
    "$(df --block-size=1G --output=avail "$TMPDIR" | tail -n 1 | tr -d ' ') GiB of disk are free"
  local paths path
  mapfile -t paths < <(find "$PAULIMESH_FAILURE_SUMMARY_DIRECTORY" -type f | sort | head -n 3)
  for path in "${paths[@]}"; do
    head -c $((3000 / ${#paths[@]})) "$path"
    echo
  done
}

exit_code=0
for phase in "$@"; do
  $make_command $phase 2>&1 | tee --append "$log_path" || exit_code=1
  echo "$SECONDS s after the start, finished: $phase"
done

grep --text '^Stage ' "$log_path"
if [ $exit_code -ne 0 ]; then
  print_failures
  rm -rf build/failed-tests
  mv "$TMPDIR" build/failed-tests
fi
exit $exit_code
