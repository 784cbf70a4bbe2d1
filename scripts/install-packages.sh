#!/bin/sh
# Usage: install-packages.sh build|test
# Installs the packages of debian-packages.txt that are missing. "test" includes those of "build".
set -eu

if ! command -v dpkg-query >/dev/null; then
  echo "This is not a Debian system: install the equivalents of scripts/debian-packages.txt yourself." >&2
  exit 0
fi

missing_packages=
while read -r package group; do
  case "$package" in "" | "#"*) continue ;; esac
  [ -z "$group" ] || [ "$group" = "$1" ] || continue
  status=$(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>/dev/null) || true
  [ "$status" = installed ] || missing_packages="$missing_packages $package"
done <"$(dirname "$0")/debian-packages.txt"
[ -n "$missing_packages" ] || exit 0

echo "Installing Debian packages:$missing_packages" >&2
[ "$(id -u)" -eq 0 ] && as_root= || as_root=sudo
$as_root apt-get update
$as_root env DEBIAN_FRONTEND=noninteractive apt-get install --yes --no-install-recommends $missing_packages
