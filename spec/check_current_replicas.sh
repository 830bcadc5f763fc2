#!/usr/bin/env bash
# Checks current_replicas.pml with spin, and that each of its mutations violates the invariant.
set -euo pipefail
source "$(dirname "$0")/../scripts/common.sh"

check_mutation() {
  local mutation=$1 expected_output=$2
  local directory=build/spec/current_replicas-$mutation
  mkdir -p "$directory"
  cp spec/current_replicas.pml "$directory"
  cd "$directory"
  spin -a -D"$mutation" current_replicas.pml
  gcc -O2 -w -DSAFETY -DNOREDUCE -o pan pan.c
  ./pan -m100000 -w24 >pan.log
  if ! grep -q "$expected_output" pan.log || grep -q 'depth too small\|out of memory' pan.log; then
    echo "error: expected '$expected_output' in $directory/pan.log" >&2
    return 1
  fi
  printf '%-24s %s\n' "$mutation" "$expected_output"
}

(check_mutation NONE 'errors: 0')
for mutation in KEEP_REJOINED_MEMBER FORGET_REFUSED_WRITE; do
  (check_mutation "$mutation" 'assertion violated')
done
