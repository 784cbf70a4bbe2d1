#!/bin/bash
# Usage: run-test-phases.sh MAKE_COMMAND PHASE...
# Runs MAKE_COMMAND for each PHASE, a list of targets, even after a failure. The output ends with the list of failures.
set -u -o pipefail

make_command=$1
shift
log_path=$(mktemp)
trap 'rm "$log_path"' EXIT

exit_code=0
for phase in "$@"; do
  $make_command $phase 2>&1 | tee --append "$log_path" || exit_code=1
  echo "$SECONDS s after the start, finished: $phase"
done

if [ $exit_code -ne 0 ]; then
  echo "Failures:"
  grep --text -E '^E   +[A-Za-z.]*(Error|Expired|assert)|: (error: |Failure$)' "$log_path" | cut -c 1-300 | tail -n 8
  grep --text -E '^(FAILED|ERROR) |Test +#.*\*\*\*|^make.*: \*\*\* ' "$log_path" | cut -c 1-300
fi
exit $exit_code
