#!/bin/bash
# Usage: run-test-phases.sh MAKE_COMMAND PHASE...
# Runs MAKE_COMMAND for each PHASE, a list of targets, even after a failure. The output ends with the stages' times and
# the list of failures. The stages get a TMPDIR of their own. It is deleted at the end or, after a failure, moved to
# build/failed-tests.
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

exit_code=0
for phase in "$@"; do
  $make_command $phase 2>&1 | tee --append "$log_path" || exit_code=1
  echo "$SECONDS s after the start, finished: $phase"
done

grep --text '^Stage ' "$log_path"
if [ $exit_code -ne 0 ]; then
  echo "Failures, whose temporary files are in build/failed-tests:"
  grep --text -E '^E   +[A-Za-z.]*(Error|Expired|assert)|: (error: |Failure$)' "$log_path" | cut -c 1-900 | tail -n 8
  grep --text -E '^(FAILED|ERROR) |Test +#.*\*\*\*|^make.*: \*\*\* ' "$log_path" | cut -c 1-700
  rm -rf build/failed-tests
  mv "$TMPDIR" build/failed-tests
fi
exit $exit_code
