#!/usr/bin/env bash
# Requires that spin verifies the models of backups, and finds a violation with each of their defects.
set -euo pipefail
source "$(dirname "$0")/../scripts/common.sh"

mkdir -p build/spec/backup-collection
cp spec/backup_{collection,permit,retention}.pml build/spec/backup-collection
cd build/spec/backup-collection
for variant in backup_collection:{none,skip_base_check,list_descending} \
  backup_collection:{collect_beside_pending,ignore_deleted_survivor} \
  backup_permit:{none,permit_after_begin,writer_ignores_permit,clone_ignores_permit} \
  backup_permit:{attempt_ignores_permit,failed_writer_unlinks} \
  backup_permit:{duplicate_with_permit,duplicate_after_report} \
  backup_retention:{none,skip_object_check,skip_added_data,count_damaged}; do
  model=${variant%:*}
  defect=${variant#*:}
  spin -a -DDEFECT="$defect" "$model.pml"
  gcc -w -DSAFETY -DNOREDUCE -o pan pan.c
  ./pan -E >pan.log
  expected='assertion violated'
  [[ $defect != none ]] || expected='errors: 0'
  if ! grep -q "$expected" pan.log; then
    echo "error: model=$model defect=$defect: expected \"$expected\" in $PWD/pan.log" >&2
    exit 1
  fi
  printf '%-50s %s\n' "$model $defect" "$expected"
done
