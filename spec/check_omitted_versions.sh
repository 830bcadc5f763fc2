#!/usr/bin/env bash
# Requires that spin verifies omitted_versions.pml, and finds a violation with each of its defects.
set -euo pipefail
source "$(dirname "$0")/../scripts/common.sh"

mkdir -p build/spec/omitted-versions
cp spec/omitted_versions.pml build/spec/omitted-versions
cd build/spec/omitted-versions
for defect in none omitted_counts_in_quorum write_checked_only_at_request \
  upper_bound_counts_in_quorum; do
  spin -a -DDEFECT="$defect" omitted_versions.pml
  gcc -w -DSAFETY -DNOREDUCE -o pan pan.c
  ./pan -b -m1000000 >pan.log
  expected='assertion violated'
  [[ $defect != none ]] || expected='errors: 0'
  if ! grep -q "$expected" pan.log; then
    echo "error: defect=$defect: expected \"$expected\" in $PWD/pan.log" >&2
    exit 1
  fi
  printf '%-45s %s\n' "omitted_versions $defect" "$expected"
done
