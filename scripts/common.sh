# shellcheck shell=bash
# Functions that the scripts share. Sourcing this file changes to the repository's root.

cd "$(dirname "${BASH_SOURCE[0]}")/.." || exit

# Lets checkouts in different directories share ccache's results.
export CCACHE_BASEDIR=$PWD CCACHE_NOHASHDIR=1

# Prints the packages of the given sections of packages.txt that are not installed.
list_missing_packages() {
  local package
  while read -r package; do
    if [[ $(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>&1) != installed ]]; then
      echo "$package"
    fi
  done < <(awk -v sections=" $* " '
    /^\[/ { is_selected = index(sections, " " substr($1, 2, length($1) - 2) " "); next }
    is_selected && /^[a-z]/ { print $1 }' scripts/packages.txt)
}

run_as_root() {
  if ((EUID == 0)); then
    "$@"
  elif command -v sudo >/dev/null; then
    sudo "$@"
  else
    echo "error: sudo is not installed; run this as root: $*" >&2
    return 1
  fi
}

# Installs what is missing from the given sections of packages.txt.
install_packages() {
  local packages
  mapfile -t packages < <(list_missing_packages "$@")
  if ((${#packages[@]} == 0)); then
    return
  fi
  echo "Installing ${packages[*]}"
  run_as_root apt-get update -qq
  run_as_root env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends \
    -o DPkg::Lock::Timeout=300 "${packages[@]}" >/dev/null
}

# Downloads the test guests' kernel, so that no test depends on the network. The package index is
# refreshed first, because Debian withdraws the kernels that an old one names.
fetch_guest_kernel() {
  if [[ ! -d build/guest-kernel ]]; then
    run_as_root apt-get update -qq
    PYTHONPATH=bench /usr/bin/python3 -B -c 'from kobalt_bench import guest; guest.fetch_kernel()'
  fi
}

# Installs the S3 server of the backup tests from conda-forge, because Debian 12 lacks it.
install_minio() {
  if [[ ! -x build/minio/bin/minio ]]; then
    micromamba create --yes --quiet --prefix "$PWD/build/minio" --channel conda-forge minio-server
  fi
}

# Prints $KOBALT_JOBS, or else the core count, limited to one job per GiB of available memory.
get_job_count() {
  local core_count memory_gib
  core_count=$(nproc)
  memory_gib=$(awk '/^MemAvailable:/ { print int($2 / 1048576) }' /proc/meminfo)
  echo "${KOBALT_JOBS:-$((memory_gib < 1 ? 1 : memory_gib < core_count ? memory_gib : core_count))}"
}

# Usage: build_preset PRESET [TARGET...]. Concurrent calls for one preset run one after the other.
build_preset() {
  local preset=$1
  shift
  mkdir -p build
  flock "build/$preset.lock" cmake --preset "$preset" --log-level=WARNING >/dev/null
  flock "build/$preset.lock" ninja -C "build/$preset" -j "$(get_job_count)" "$@"
}

# Usage: run_cluster_tests PRESET PYTEST_ARGUMENT...
run_cluster_tests() {
  local preset=$1
  shift
  # Each test runs a cluster of about a dozen processes, so it gets four cores.
  KOBALT_BIN_DIRECTORY=$PWD/build/$preset/bin \
    /usr/bin/python3 -m pytest --numprocesses $((($(get_job_count) + 3) / 4)) "$@"
}
