#!/usr/bin/env bash
# Requires that spin verifies chunk_claims.pml, and finds a violation with each of its defects.
set -euo pipefail
source "$(dirname "$0")/../scripts/common.sh"

mkdir -p build/spec/chunk-claims
cp spec/chunk_claims.pml build/spec/chunk-claims
cd build/spec/chunk-claims
for defect in none claim_ignores_digest claim_skips_busy_chunk claim_keeps_failed_merge; do
  spin -a -DDEFECT="$defect" chunk_claims.pml
  gcc -w -DSAFETY -DNOREDUCE -o pan pan.c
  ./pan -b -m1000000 >pan.log
  expected='assertion violated'
  [[ $defect != none ]] || expected='errors: 0'
  if ! grep -q "$expected" pan.log; then
    echo "error: defect=$defect: expected \"$expected\" in $PWD/pan.log" >&2
    exit 1
  fi
  printf '%-50s %s\n' "chunk_claims $defect" "$expected"
done
