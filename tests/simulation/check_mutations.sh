#!/usr/bin/env bash
# Requires the simulator to detect every deliberate protocol defect (src/base/mutation.h), or only
# the named ones. The defects are found by searching src/. detecting_runs.txt has the run that last
# detected each, which only decides where the search starts.
#
# Usage: tests/simulation/check_mutations.sh [--record] [MUTATION...]
#   --record  update detecting_runs.txt
set -euo pipefail
source "$(dirname "$0")/../../scripts/common.sh"

readonly RUNS_PATH=tests/simulation/detecting_runs.txt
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

# Usage: find_detecting_run MUTATION STAGE...
# Prints "MUTATION SCENARIO SEED" for a run that fails with the mutation and passes without it.
# Returns 1 if there is none, and 2 if a run fails without the mutation too.
find_detecting_run() {
  local mutation=$1 simulator=build/mutations/bin/kobalt-simulator stage arguments output
  shift
  for stage in "$@"; do
    read -ra arguments <<<"$stage"
    if ! output=$("$simulator" --mutation "$mutation" "${arguments[@]}" 2>&1); then
      read -ra arguments < <(grep --only-matching -- '--scenario \w* --seed [0-9]*' <<<"$output") ||
        return
      if ! output=$("$simulator" --jobs 1 "${arguments[@]}" 2>&1); then
        printf 'error: a run fails without the mutation too:\n%s\n' "$output" >&2
        return 2
      fi
      echo "$mutation ${arguments[1]} ${arguments[3]}"
      return
    fi
  done
  return 1
}

# Usage: repeat_recorded_run MUTATION SCENARIO SEED
# A change of any message reorders a seed's events, so other seeds of the scenario follow.
# shellcheck disable=SC2317 # xargs calls it.
repeat_recorded_run() {
  find_detecting_run "$1" "--jobs 1 --scenario $2 --seed $3" "--jobs 1 --scenario $2 --seeds 100" ||
    (($? == 1))
}
export -f find_detecting_run repeat_recorded_run

should_record=false
if [[ ${1:-} == --record ]]; then
  should_record=true
  shift
fi
build_preset mutations kobalt-simulator
mapfile -t all_mutations < <(grep --recursive --no-filename --only-matching --perl-regexp \
  'is_mutated\("\K\w+' src | sort --unique --version-sort)
mutations=("${@:-${all_mutations[@]}}")

declare -A recorded_runs detecting_runs
while read -r mutation run; do
  recorded_runs[$mutation]=$run
done <"$RUNS_PATH"
while read -r mutation run; do
  detecting_runs[$mutation]=$run
done < <(for mutation in "${mutations[@]}"; do
  echo "${recorded_runs[$mutation]:+$mutation ${recorded_runs[$mutation]}}"
done | xargs --no-run-if-empty -L 1 -P "$(get_job_count)" bash -c 'repeat_recorded_run "$@"' bash)
status=0
wait $! || status=1

for mutation in "${mutations[@]}"; do
  start_seconds=$SECONDS
  stages=("${STAGES[@]}")
  if [[ -v recorded_runs[$mutation] ]]; then
    stages=("--scenario ${recorded_runs[$mutation]% *} --seed 101 --seeds 900" "${stages[@]}")
  fi
  if [[ ! -v detecting_runs[$mutation] ]] &&
    run=$(find_detecting_run "$mutation" "${stages[@]/%/ --jobs $(get_job_count)}"); then
    detecting_runs[$mutation]=${run#* }
  fi
  if [[ -v detecting_runs[$mutation] ]]; then
    recorded_runs[$mutation]=${detecting_runs[$mutation]}
    printf 'detected    %-45s %s (%d s)\n' "$mutation" "${detecting_runs[$mutation]}" \
      $((SECONDS - start_seconds))
  else
    printf 'UNDETECTED  %s\n' "$mutation"
    status=1
  fi
done

if $should_record; then
  for mutation in "${all_mutations[@]}"; do
    [[ ! -v recorded_runs[$mutation] ]] || echo "$mutation ${recorded_runs[$mutation]}"
  done >"$RUNS_PATH"
fi
exit "$status"
