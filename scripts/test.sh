#!/usr/bin/env bash
# Installs the missing packages, builds, and runs the unit, simulation and cluster tests.
# micromamba must be in PATH: it installs MinIO from conda-forge into build/.
set -euo pipefail
source "$(dirname "$0")/common.sh"

install_packages build test
fetch_guest_kernel
install_minio
scripts/fetch_cinder.sh
build_preset release
scripts/build_previous_release.sh 0.2.0
scripts/build_previous_release.sh 0.3.0
ctest --test-dir build/release --output-on-failure --parallel "$(get_job_count)"
run_cluster_tests release tests -m exclusive --numprocesses 0
# Without sanitizers the tests mostly wait, so each gets two cores.
run_cluster_tests release tests -m "not full and not exclusive" \
  --numprocesses $((($(get_job_count) + 1) / 2))
