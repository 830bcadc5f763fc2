#!/usr/bin/env bash
# Builds the programs of an earlier release from the git history, unless they exist, and prints
# their directory.
#
# Usage: scripts/build_previous_release.sh [0.2.0 | 0.3.0]
set -euo pipefail
source "$(dirname "$0")/common.sh"

declare -rA RELEASE_COMMITS=(
  [0.2.0]=43019dac50a4df83c3d62bd6cf30dc6862445a15
  [0.3.0]=88a500fc2ea72dc61da8e1434f4f6348d4c8e6ac
)
readonly RELEASE=${1:-0.2.0}
readonly COMMIT=${RELEASE_COMMITS[$RELEASE]:?the releases are ${!RELEASE_COMMITS[*]}}
readonly DIRECTORY=$PWD/build/previous-release/$COMMIT

build_programs() {
  if ! git cat-file -e "$COMMIT^{commit}"; then
    echo "error: the git history lacks commit $COMMIT of release $RELEASE; run 'git fetch --unshallow'"
    return 1
  fi
  git archive --prefix=source/ "$COMMIT" | tar --extract --directory "$DIRECTORY"
  cd "$DIRECTORY/source"
  # The tests measure no speed, and -O1 shortens the build.
  cmake --preset release --log-level=WARNING -DCMAKE_CXX_FLAGS_RELEASE="-O1 -DNDEBUG -w"
  ninja -C build/release -j "$(get_job_count)" kobalt kobalt-gateway kobalt-monitor kobalt-server
  mv build/release/bin "$DIRECTORY/bin"
  rm -r "$DIRECTORY/source"
}

mkdir -p "$DIRECTORY"
# Tests that run in parallel share one build.
exec {lock}>"$DIRECTORY/lock"
flock "$lock"
if [[ ! -d $DIRECTORY/bin ]]; then
  build_programs >&2
fi
echo "$DIRECTORY/bin"
