#!/usr/bin/env bash
# Requires that spin verifies a model, and finds a violation with each defect in its first mtype.
#
# Usage: spec/check_model.sh MODEL
set -euo pipefail
source "$(dirname "$0")/../scripts/common.sh"

model=$1
mkdir -p "build/spec/$model"
cp "spec/$model.pml" "build/spec/$model"
cd "build/spec/$model"
defects=$(grep --null-data --only-matching --perl-regexp '(?m)^mtype = \{\K[^}]*' "$model.pml" |
  head --zero-terminated --lines 1 | tr ',\0' ' ')
for defect in $defects; do
  spin -a -DDEFECT="$defect" "$model.pml"
  gcc -w -DSAFETY -DNOREDUCE -o pan pan.c
  ./pan -b -m1000000 >pan.log
  expected='assertion violated'
  [[ $defect != none ]] || expected='errors: 0'
  if ! grep -q "$expected" pan.log; then
    echo "error: defect=$defect: expected \"$expected\" in $PWD/pan.log" >&2
    exit 1
  fi
  printf '%-45s %s\n' "$model $defect" "$expected"
done
