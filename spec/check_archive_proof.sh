#!/usr/bin/env bash
# Requires that spin verifies archive_proof.pml, and finds a violation with each of its defects.
set -euo pipefail
source "$(dirname "$0")/../scripts/common.sh"

mkdir -p build/spec/archive-proof
cp spec/archive_proof.pml build/spec/archive-proof
cd build/spec/archive-proof
for defect in none without_witness without_majority ignore_commits without_exchange; do
  spin -a -DDEFECT="$defect" archive_proof.pml
  gcc -O1 -w -DSAFETY -DNOREDUCE -o pan pan.c
  ./pan -b -m1000000 >pan.log
  expected='assertion violated'
  [[ $defect != none ]] || expected='errors: 0'
  if ! grep -q "$expected" pan.log; then
    echo "error: defect=$defect: expected \"$expected\" in $PWD/pan.log" >&2
    exit 1
  fi
  printf '%-45s %s\n' "archive_proof $defect" "$expected"
done
