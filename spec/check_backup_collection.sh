#!/usr/bin/env bash
# Requires that spin verifies backup_collection.pml, and finds a violation with each of its defects.
set -euo pipefail
source "$(dirname "$0")/../scripts/common.sh"

mkdir -p build/spec/backup-collection
cp spec/backup_collection.pml build/spec/backup-collection
cd build/spec/backup-collection
for defect in none skip_base_check list_descending collect_beside_pending \
  ignore_deleted_survivor; do
  spin -a -DDEFECT="$defect" backup_collection.pml
  gcc -w -DSAFETY -DNOREDUCE -o pan pan.c
  ./pan -E >pan.log
  expected='assertion violated'
  [[ $defect != none ]] || expected='errors: 0'
  if ! grep -q "$expected" pan.log; then
    echo "error: defect=$defect: expected \"$expected\" in $PWD/pan.log" >&2
    exit 1
  fi
  printf '%-50s %s\n' "backup_collection $defect" "$expected"
done
