#!/usr/bin/env bash
# Checks replication.pml with spin, in every scenario of scenarios.txt or in the given one.
#
# Usage: spec/check.sh [GENERATIONS UPDATES MOVES RESTARTS LEASES DEFECT]
set -euo pipefail
source "$(dirname "$0")/../scripts/common.sh"

check_scenario() {
  local scenario="$*" defect=$6
  local directory=build/spec/${scenario// /-}
  rm -rf "$directory"
  mkdir -p "$directory"
  cp spec/*.pml "$directory"
  cd "$directory"
  spin -a -DGENERATIONS="$1" -DUPDATES="$2" -DMOVES="$3" -DRESTARTS="$4" -DLEASES="$5" \
    -DDEFECT="$defect" replication.pml
  # Every step uses global state, so partial order reduction would only cost time.
  gcc -O2 -w -DSAFETY -DNOREDUCE -o pan pan.c
  ./pan -w25 >pan.log

  local outcome=incomplete expected=violated
  if grep -q 'assertion violated.*\(floor\|latest_visible\|last_read\)' pan.log; then
    outcome=violated
  elif grep -q 'errors: 0' pan.log && ! grep -q 'Search not completed\|depth too small' pan.log; then
    outcome=verified
  fi
  [[ $defect != none ]] || expected=verified
  printf '%-40s %-10s %9s states\n' "$scenario" "$outcome" \
    "$(awk '/states, stored/ { print $1 }' pan.log)"
  if [[ $outcome != "$expected" ]]; then
    echo "error: expected $expected; see $directory/pan.log, and ./pan -r there for a trace" >&2
    return 1
  fi
}

if (($# == 6)); then
  check_scenario "$@"
elif (($# == 0)); then
  install_packages model
  spec/check_loss_acceptance.sh
  for model in awaited_members undecided_write omitted_data seal_verification forced_detach \
    trusted_flushes target_write settled_writes undecided_neighbors unsealed_read; do
    spec/check_model.sh "$model"
  done
  spec/check_key_destruction.sh
  spec/check_backup_collection.sh
  spec/check_hidden_origins.sh
  spec/check_archive_proof.sh
  spec/check_commit_sets.sh
  spec/check_row_recovery.sh
  spec/check_current_replicas.sh
  spec/check_socket_paths.sh
  spec/check_omitted_versions.sh
  spec/check_chunk_claims.sh
  spec/check_resumption.sh
  spec/check_sole_survivor.sh
  grep '^[0-9]' spec/scenarios.txt | xargs -L 1 -P "$(get_job_count)" spec/check.sh
else
  echo "usage: $0 [GENERATIONS UPDATES MOVES RESTARTS LEASES DEFECT]" >&2
  exit 2
fi
