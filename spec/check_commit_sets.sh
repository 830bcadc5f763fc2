#!/usr/bin/env bash
# Requires that spin verifies commit_sets.pml, and finds a violation with each of its defects.
set -euo pipefail
source "$(dirname "$0")/../scripts/common.sh"

mkdir -p build/spec/commit-sets
cp spec/commit_sets.pml build/spec/commit-sets
cd build/spec/commit-sets
for defect in none count_uncounted_members commit_with_new_sets term_without_previous_sets \
  recovery_counts_every_voter; do
  spin -a -DDEFECT="$defect" commit_sets.pml
  gcc -O1 -w -DSAFETY -DNOREDUCE -o pan pan.c
  ./pan -b -m1000000 >pan.log
  expected='assertion violated'
  [[ $defect != none ]] || expected='errors: 0'
  if ! grep -q "$expected" pan.log; then
    echo "error: defect=$defect: expected \"$expected\" in $PWD/pan.log" >&2
    exit 1
  fi
  printf '%-45s %s\n' "commit_sets $defect" "$expected"
done
