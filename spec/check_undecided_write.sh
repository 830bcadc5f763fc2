#!/usr/bin/env bash
# Requires that spin verifies undecided_write.pml, and finds a violation with each of its defects.
set -euo pipefail
source "$(dirname "$0")/../scripts/common.sh"

mkdir -p build/spec/undecided-write
cp spec/undecided_write.pml build/spec/undecided-write
cd build/spec/undecided-write
for defect in none adopts_write skips_write third_replica_follows; do
  spin -a -DDEFECT="$defect" undecided_write.pml
  gcc -w -DSAFETY -DNOREDUCE -o pan pan.c
  ./pan -b -m1000000 >pan.log
  expected='assertion violated'
  [[ $defect != none ]] || expected='errors: 0'
  if ! grep -q "$expected" pan.log; then
    echo "error: defect=$defect: expected \"$expected\" in $PWD/pan.log" >&2
    exit 1
  fi
  printf '%-45s %s\n' "undecided_write $defect" "$expected"
done
