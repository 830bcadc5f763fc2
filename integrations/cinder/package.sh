#!/usr/bin/env bash
# Builds kobalt-cinder_VERSION_all.deb, and prints its path.
#
# Usage: integrations/cinder/package.sh OUTPUT_DIRECTORY
set -euo pipefail
output_directory=$(realpath "${1:?usage: $0 OUTPUT_DIRECTORY}")
source "$(dirname "$0")/../../scripts/common.sh"

version=$(sed -n 's/^project(.* VERSION \([0-9.]*\).*/\1/p' CMakeLists.txt)
staging_directory=$(mktemp --directory)
trap 'rm -r "$staging_directory"' EXIT
umask 022
chmod 755 "$staging_directory"
install -D --mode 644 --target-directory "$staging_directory/usr/lib/python3/dist-packages/kobalt_cinder" \
  integrations/cinder/kobalt_cinder/*.py
install -D --mode 644 --target-directory "$staging_directory/usr/share/doc/kobalt-cinder" docs/integrate/openstack.md
mkdir "$staging_directory/DEBIAN"
cat >"$staging_directory/DEBIAN/control" <<END
Package: kobalt-cinder
Version: $version
Architecture: all
Maintainer: The Kobalt project
Section: python
Priority: optional
Depends: python3 (>= 3.10), python3-cinder, python3-requests
Recommends: kobalt
Description: OpenStack Cinder driver for Kobalt
 Manages volumes through Kobalt's management API, and attaches them as kernel devices.
END
# Python caches its bytecode beside the modules, which would outlast the package.
printf '#!/bin/sh\nset -e\npy3clean -p kobalt-cinder\n' >"$staging_directory/DEBIAN/prerm"
chmod 755 "$staging_directory/DEBIAN/prerm"
package_path=$output_directory/kobalt-cinder_${version}_all.deb
dpkg-deb --root-owner-group --build "$staging_directory" "$package_path" >/dev/null
echo "$package_path"
