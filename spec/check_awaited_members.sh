#!/usr/bin/env bash
# Requires that spin verifies awaited_members.pml, and finds a violation with each of its defects.
set -euo pipefail
source "$(dirname "$0")/../scripts/common.sh"

mkdir -p build/spec/awaited-members
cp spec/awaited_members.pml build/spec/awaited-members
cd build/spec/awaited-members
for defect in none restart_skips mark_is_volatile offline_counts_as_lost \
  move_counts_dropped_write later_holder_verifies lost_copy_ends_wait refill_from_waiting_copy; do
  spin -a -DDEFECT="$defect" awaited_members.pml
  gcc -w -DSAFETY -DNOREDUCE -o pan pan.c
  ./pan -b -m1000000 >pan.log
  expected='assertion violated'
  [[ $defect != none ]] || expected='errors: 0'
  if ! grep -q "$expected" pan.log; then
    echo "error: defect=$defect: expected \"$expected\" in $PWD/pan.log" >&2
    exit 1
  fi
  printf '%-45s %s\n' "awaited_members $defect" "$expected"
done
