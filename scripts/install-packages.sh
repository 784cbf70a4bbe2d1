#!/bin/sh
# Usage: install-packages.sh build|test
# Installs the packages of debian-packages.txt that are missing. "test" includes those of "build".
set -eu

if ! command -v dpkg-query >/dev/null; then
  echo "This is not a Debian system: install the equivalents of scripts/debian-packages.txt yourself." >&2
  exit 0
fi

is_installed() {
  for package in $(echo "$1" | tr '|' ' '); do
    [ "$(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>/dev/null)" != installed ] || return 0
  done
  return 1
}

select_available() {
  for package in $(echo "$1" | tr '|' ' '); do
    if apt-cache show "$package" 2>/dev/null | grep -q ^Filename:; then break; fi
  done
  echo "$package"
}

missing_entries=
while read -r entry group; do
  case "$entry" in "" | "#"*) continue ;; esac
  [ -z "$group" ] || [ "$group" = "$1" ] || continue
  is_installed "$entry" || missing_entries="$missing_entries $entry"
done <"$(dirname "$0")/debian-packages.txt"
[ -n "$missing_entries" ] || exit 0

echo "Installing Debian packages:$missing_entries" >&2
[ "$(id -u)" -eq 0 ] && as_root= || as_root=sudo
$as_root apt-get update
$as_root env DEBIAN_FRONTEND=noninteractive apt-get install --yes --no-install-recommends \
  $(for entry in $missing_entries; do select_available "$entry"; done)
