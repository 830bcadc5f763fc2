#!/usr/bin/env bash
# Builds the programs of the previous release from the git history, unless they exist, and prints
# their directory. KOBALT_PREVIOUS_BIN_DIRECTORY names programs to use instead.
set -euo pipefail
source "$(dirname "$0")/common.sh"

# Release 0.2.0.
readonly COMMIT=43019dac50a4df83c3d62bd6cf30dc6862445a15
readonly DIRECTORY=$PWD/build/previous-release/$COMMIT

if [[ -n ${KOBALT_PREVIOUS_BIN_DIRECTORY:-} ]]; then
  echo "$KOBALT_PREVIOUS_BIN_DIRECTORY"
  exit
fi

build_programs() {
  if ! git cat-file -e "$COMMIT^{commit}"; then
    echo "error: the git history lacks commit $COMMIT; run 'git fetch --unshallow'," \
      "or set KOBALT_PREVIOUS_BIN_DIRECTORY to the programs of release 0.2.0"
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
