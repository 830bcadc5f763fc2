#!/usr/bin/env bash
# Checks loss_acceptance.pml with spin: it must hold, and each of its defects must violate it.
set -euo pipefail
source "$(dirname "$0")/../scripts/common.sh"

readonly DIRECTORY=build/spec/loss_acceptance
mkdir -p "$DIRECTORY"
cp spec/loss_acceptance.pml "$DIRECTORY"
cd "$DIRECTORY"
for defect in none serve_before_merge merge_abandoned_copy skip_fence merge_superseded_copy \
  acknowledge_alone skip_unreadable_copy; do
  spin -a -DDEFECT="$defect" loss_acceptance.pml
  gcc -w -DSAFETY -o pan pan.c
  ./pan -b >pan.log
  expected='assertion violated'
  [[ $defect != none ]] || expected='errors: 0'
  if ! grep -q "$expected" pan.log; then
    echo "error: expected '$expected' with defect=$defect; see $DIRECTORY/pan.log" >&2
    exit 1
  fi
  printf 'loss_acceptance %-24s %s\n' "$defect" "$expected"
done
