#!/usr/bin/env bash
# Requires that spin verifies hidden_origins.pml, and finds a violation with each of its defects.
set -euo pipefail
source "$(dirname "$0")/../scripts/common.sh"

mkdir -p build/spec/hidden-origins
cp spec/hidden_origins.pml build/spec/hidden-origins
cd build/spec/hidden-origins
for defect in none release_with_clones clone_hidden_snapshot release_unverified; do
  spin -a -DDEFECT="$defect" hidden_origins.pml
  gcc -w -DSAFETY -DNOREDUCE -o pan pan.c
  ./pan -E >pan.log
  expected='assertion violated'
  [[ $defect != none ]] || expected='errors: 0'
  if ! grep -q "$expected" pan.log; then
    echo "error: defect=$defect: expected \"$expected\" in $PWD/pan.log" >&2
    exit 1
  fi
  printf '%-50s %s\n' "hidden_origins $defect" "$expected"
done
