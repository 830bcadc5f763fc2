#!/usr/bin/env bash
# Checks row_recovery.pml with spin, and that each of its mutations violates the invariant.
set -euo pipefail
source "$(dirname "$0")/../scripts/common.sh"

check_mutation() {
  local mutation=$1 expected_output=$2
  local directory=build/spec/row_recovery-$mutation
  mkdir -p "$directory"
  cp spec/row_recovery.pml "$directory"
  cd "$directory"
  spin -a -D"$mutation" row_recovery.pml
  gcc -O2 -w -DSAFETY -DNOREDUCE -o pan pan.c
  ./pan -m100000 -w24 >pan.log
  if ! grep -q "$expected_output" pan.log || grep -q 'depth too small\|out of memory' pan.log; then
    echo "error: expected '$expected_output' in $directory/pan.log" >&2
    return 1
  fi
  printf '%-24s %s\n' "$mutation" "$expected_output"
}

(check_mutation NONE 'errors: 0')
for mutation in SOURCE_STORES_NO_ROW ONE_REPORT_SUFFICES TARGET_NOT_ASKED RECOVERED_MOVE_DROPPED; do
  (check_mutation "$mutation" 'assertion violated')
done
