#!/usr/bin/env bash
# Requires that spin verifies sole_survivor.pml, and finds a violation with each of its defects.
set -euo pipefail
source "$(dirname "$0")/../scripts/common.sh"

mkdir -p build/spec/sole-survivor
cp spec/sole_survivor.pml build/spec/sole-survivor
cd build/spec/sole-survivor
for defect in none trust_complete_report trust_clean_detach skip_epoch_promise \
  ignore_trailing_write keep_record_at_attach ignore_restart prove_whole_partition; do
  spin -a -DDEFECT="$defect" sole_survivor.pml
  gcc -w -DSAFETY -DNOREDUCE -o pan pan.c
  ./pan -b -m1000000 >pan.log
  expected='assertion violated'
  [[ $defect != none ]] || expected='errors: 0'
  if ! grep -q "$expected" pan.log; then
    echo "error: defect=$defect: expected \"$expected\" in $PWD/pan.log" >&2
    exit 1
  fi
  printf '%-45s %s\n' "sole_survivor $defect" "$expected"
done
