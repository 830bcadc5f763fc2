#!/usr/bin/env bash
# Requires that spin verifies resumed_attachment.pml and resumed_server.pml, and finds a violation
# with each of their defects.
set -euo pipefail
source "$(dirname "$0")/../scripts/common.sh"

check_model() {
  local model=$1 defect expected
  shift
  for defect in none "$@"; do
    spin -a -DDEFECT="$defect" "$model.pml"
    gcc -O1 -w -DSAFETY -DNOREDUCE -o pan pan.c
    ./pan -b -m1000000 >pan.log
    expected='assertion violated'
    [[ $defect != none ]] || expected='errors: 0'
    if ! grep -q "$expected" pan.log; then
      echo "error: defect=$defect: expected \"$expected\" in $PWD/pan.log" >&2
      exit 1
    fi
    printf '%-45s %s\n' "$model $defect" "$expected"
  done
}

mkdir -p build/spec/resumption
cp spec/resumed_attachment.pml spec/resumed_server.pml build/spec/resumption
cd build/spec/resumption
check_model resumed_attachment reuse_sequences skip_sequence_floor resume_as_clean \
  resume_with_lease keep_checkpoint_at_detach skip_generation_check
check_model resumed_server skip_position_check record_only_replies forget_epoch \
  forget_generation resume_after_reboot resume_after_clean_stop
