#!/bin/bash
# Usage: build-portable-wheel.sh OUTPUT_DIRECTORY
# Builds the manylinux_2_28 wheel with conda-forge's compiler and libraries, against glibc 2.28. It needs micromamba, and
# Debian's tao-pegtl-dev, whose headers conda-forge lacks.
set -euo pipefail
mkdir -p "$1"
output_directory=$(realpath "$1")
cd "$(dirname "$0")/.."
work_directory=$PWD/build-portable
prefix=$work_directory/environment
platform=manylinux_2_28_x86_64

if [ ! -e "$prefix/include/tao" ]; then
  micromamba create --yes --quiet --prefix "$prefix" --override-channels --channel conda-forge \
    --file packaging/conda-packages.txt
  cp -r /usr/share/pegtl "$prefix/share"
  cp -r /usr/include/tao "$prefix/include"
fi

export PATH=$prefix/bin:$PATH CXX=x86_64-conda-linux-gnu-g++
rm -rf "$work_directory/wheel"
python -m pip wheel --no-deps --no-build-isolation --wheel-dir "$work_directory/wheel" . \
  --config-settings=build-dir="$work_directory/build" \
  --config-settings=cmake.define.CMAKE_PREFIX_PATH="$prefix" \
  --config-settings=cmake.define.PAULIMESH_CONDA_PREFIX="$prefix" "${@:2}"

python -m wheel unpack --dest "$work_directory/wheel" "$work_directory"/wheel/*.whl
package_directory=$(echo "$work_directory"/wheel/*/paulimesh)
# The compiler adds the environment to the search path, where anybody could put libraries on another machine.
patchelf --force-rpath --set-rpath '$ORIGIN/../lib' "$package_directory"/{bin,lib}/*
glibc_version=$(x86_64-conda-linux-gnu-objdump -T "$package_directory"/{bin,lib}/* | grep -o 'GLIBC_[0-9.]\+' | sort -V | tail -1)
if [ "$(printf '%s\n' "$glibc_version" GLIBC_2.28 | sort -V | tail -1)" != GLIBC_2.28 ]; then
  echo "the wheel needs $glibc_version, which $platform does not allow" >&2
  exit 1
fi
sed -i "s/^Tag: .*/Tag: py3-none-$platform/" "$work_directory"/wheel/*/*.dist-info/WHEEL
python -m wheel pack --dest-dir "$output_directory" "$package_directory/.."
