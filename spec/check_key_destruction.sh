#!/usr/bin/env bash
# Requires that spin verifies key_destruction.pml, and finds a violation with each of its defects.
set -euo pipefail
source "$(dirname "$0")/../scripts/common.sh"

mkdir -p build/spec/key-destruction
cp spec/key_destruction.pml build/spec/key-destruction
cd build/spec/key-destruction
for defect in none absence_confirms no_tombstone order_before_commit ignore_store_id \
  retired_disk_registers; do
  spin -a -DDEFECT="$defect" key_destruction.pml
  gcc -w -DSAFETY -DNOREDUCE -o pan pan.c
  ./pan -b -m1000000 >pan.log
  expected='assertion violated'
  [[ $defect != none ]] || expected='errors: 0'
  if ! grep -q "$expected" pan.log; then
    echo "error: defect=$defect: expected \"$expected\" in $PWD/pan.log" >&2
    exit 1
  fi
  printf '%-45s %s\n' "key_destruction $defect" "$expected"
done
