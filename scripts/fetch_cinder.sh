#!/usr/bin/env bash
# Unpacks Debian's python3-cinder, with the dependencies that this machine lacks, into build/cinder.
# Installing them would add open-iscsi and udev, and change what the system's Python imports.
set -euo pipefail
source "$(dirname "$0")/common.sh"

mkdir -p build
exec 3>build/cinder.lock
flock 3
[[ ! -d build/cinder ]] || exit 0
download_directory=$(mktemp --directory --tmpdir="$PWD/build")
trap 'rm -r "$download_directory"' EXIT
mapfile -t packages < <(apt-get install --simulate --no-install-recommends python3-cinder |
  awk '$1 == "Inst" && $2 ~ /^python3?-/ { print $2 }')
cd "$download_directory"
apt-get download -qq -o APT::Sandbox::User="$(id --user --name)" python3-cinder "${packages[@]}"
for package_path in *.deb; do
  dpkg-deb --extract "$package_path" root
done
mv root ../cinder
