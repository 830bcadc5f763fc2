#!/usr/bin/env bash
# Installs the missing packages and builds, in build/release, kobalt_VERSION_ARCHITECTURE.deb and
# kobalt-cinder_VERSION_all.deb.
set -euo pipefail
source "$(dirname "$0")/common.sh"

install_packages build package
build_preset release installed_files
cpack --config build/release/CPackConfig.cmake -B build/release
integrations/cinder/package.sh build/release
