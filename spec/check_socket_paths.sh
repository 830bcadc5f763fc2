#!/usr/bin/env bash
# Requires that spin verifies socket_paths.pml, and finds a violation with each of its defects.
set -euo pipefail
source "$(dirname "$0")/../scripts/common.sh"

mkdir -p build/spec/socket-paths
cp spec/socket_paths.pml build/spec/socket-paths
cd build/spec/socket-paths
for defect in none token_forced_detach_revokes_nothing token_kept_at_revoked_gateway \
  token_shared_with_revoked_gateway token_trust_missing_records; do
  spin -a -DDEFECT="$defect" socket_paths.pml
  gcc -w -DSAFETY -DNOREDUCE -o pan pan.c
  ./pan -b -m1000000 >pan.log
  expected='assertion violated'
  [[ $defect != none ]] || expected='errors: 0'
  if ! grep -q "$expected" pan.log; then
    echo "error: defect=$defect: expected \"$expected\" in $PWD/pan.log" >&2
    exit 1
  fi
  printf '%-50s %s\n' "socket_paths $defect" "$expected"
done
