#!/usr/bin/env bash
# Requires the simulator to detect every deliberate protocol defect (src/base/mutation.h), or only
# the named ones. The defects are found by searching src/, and no seed is tied to any of them.
#
# Usage: tests/simulation/check_mutations.sh [MUTATION...]
set -euo pipefail
source "$(dirname "$0")/../../scripts/common.sh"

# Cheapest first. A defect that needs the last stages should get a directed scenario.
readonly STAGES=(
  "--scenario directed --seeds 1"
  "--scenario reconnect_stale_clients --seeds 60"
  "--scenario start_server_from_copied_disks --seeds 100"
  "--scenario random --seeds 100"
  "--scenario directed --seed 2 --seeds 9"
  "--scenario random --seed 101 --seeds 900"
  "--scenario random_full_disks --seeds 300"
  "--scenario random_snapshots --seeds 3000"
  "--scenario directed --seed 11 --seeds 90"
  "--scenario random --seed 1001 --seeds 9100"
)

run_simulator() {
  build/mutations/bin/kobalt-simulator --jobs "$(get_job_count)" "$@" 2>&1
}

# Prints the arguments of a run that fails with the mutation and passes without it.
find_detecting_run() {
  local mutation=$1 stage arguments output
  for stage in "${STAGES[@]}"; do
    read -ra arguments <<<"$stage"
    if ! output=$(run_simulator --mutation "$mutation" "${arguments[@]}"); then
      read -ra arguments < <(grep --only-matching -- '--scenario \w* --seed [0-9]*' <<<"$output") ||
        return
      if ! output=$(run_simulator "${arguments[@]}"); then
        printf 'error: a run fails without the mutation too:\n%s\n' "$output" >&2
        return 1
      fi
      echo "${arguments[*]}"
      return
    fi
  done
  return 1
}

build_preset mutations kobalt-simulator
mutations=("$@")
if ((${#mutations[@]} == 0)); then
  mapfile -t mutations < <(grep --recursive --no-filename --only-matching --perl-regexp \
    'is_mutated\("\K\w+' src | sort --unique --version-sort)
fi
status=0
for mutation in "${mutations[@]}"; do
  if run=$(find_detecting_run "$mutation"); then
    printf 'detected    %-40s %s\n' "$mutation" "$run"
  else
    printf 'UNDETECTED  %s\n' "$mutation"
    status=1
  fi
done
exit "$status"
