#!/usr/bin/env bash
# Checks the format and lint rules of C++, Python and shell files.
#
# Usage: scripts/lint.sh [--fix | --skip-tidy] [PATH...]
#   PATH         a file or directory, relative to the repository's root (default: everything)
#   --fix        apply the formatters, and ruff's safe fixes, first
#   --skip-tidy  omit clang-tidy, the only check that takes minutes
#
# micromamba must be in PATH: it installs ruff and clang-tidy from conda-forge into build/.
set -euo pipefail
source "$(dirname "$0")/common.sh"

is_fixing=false
should_run_tidy=true
if [[ ${1:-} == --fix ]]; then
  is_fixing=true
  shift
elif [[ ${1:-} == --skip-tidy ]]; then
  should_run_tidy=false
  shift
fi
paths=("$@")

# Debian 12 has no ruff, and its clang-tidy takes three times as long, in system headers.
install_linters() {
  local prefix=$PWD/build/linters
  if [[ ! -x $prefix/bin/clang-tidy ]]; then
    micromamba create --yes --quiet --prefix "$prefix" --channel conda-forge \
      ruff clang-tools=22.1 clang-22=22.1
  fi
  PATH=$prefix/bin:$PATH
}

# Prints the selected files, untracked ones included, whose names match the regular expression $1.
select_files() {
  git ls-files --cached --others --exclude-standard --deduplicate -- "${paths[@]}" |
    grep -E "$1" | while read -r file; do [[ ! -f $file ]] || echo "$file"; done || true
}

# Two libraries that define the same type link without an error, and then share its inline members.
check_type_names() {
  local repeated_names
  repeated_names=$(git grep -l '^namespace kobalt {$' -- 'src/*.h' |
    xargs sed -nE 's/^(class|struct|enum class) (\w+) (final )?[:{].*/\2/p' | sort | uniq -d)
  if [[ -n $repeated_names ]]; then
    echo "error: namespace kobalt has several definitions of: ${repeated_names//$'\n'/ }" >&2
    return 1
  fi
}

# The table in docs/internals/architecture.md orders the directories of src/. Test code is exempt.
check_dependencies() {
  git grep --untracked '^#include "[a-z]*/' -- src ':!*_test.cc' ':!*_fixture.h' ':!*/fake_*' ':!*/test_*' |
    awk -F '[/:"]' '
      NR == FNR {
        if (/^\| `/) {
          split($0, cells, "|")
          for (count = split(cells[2], names, /[`, ]+/); count > 0; --count) row[names[count]] = FNR
        }
        next
      }
      { target = $0; sub(/^[^"]*"/, "", target); sub(/\/.*/, "", target) }
      $2 != target && !(row[$2] && row[target] > row[$2]) {
        print "error: " $0 " contradicts the order in docs/internals/architecture.md" >"/dev/stderr"
        has_failed = 1
      }
      END { exit has_failed }' docs/internals/architecture.md -
}

# A module is a header and the source file of the same name.
check_include_cycles() {
  if ! git grep --untracked '^#include "' -- src ':!*_test.cc' |
    sed -E 's/^src\/(.*)\.(cc|h):#include "(.*)\.h".*/\1 \3/;t;d' | tsort >/dev/null; then
    echo "error: the modules above include each other" >&2
    return 1
  fi
}

check_cpp() {
  local files sources
  mapfile -t files < <(select_files '\.(c|cc|h)$')
  ((${#files[@]} > 0)) || return 0
  if $is_fixing; then
    clang-format-19 -i "${files[@]}"
  fi
  local status=0
  clang-format-19 --dry-run --Werror "${files[@]}" || status=1

  # Headers are checked through the sources that include them. A source outside the build gets the
  # flags of the most similar one inside it. No package has the headers that the fio engine needs.
  mapfile -t sources < <(select_files '\.(c|cc)$' | grep -v '^experiments/fio_vhost_user/')
  if ! $should_run_tidy || ((${#sources[@]} == 0)); then
    return "$status"
  fi
  local schema_targets
  mapfile -t schema_targets < <(sed -n 's/^kobalt_add_schema(\(.*\))$/\1/p' src/*/CMakeLists.txt)
  build_preset release "${schema_targets[@]}" >/dev/null || return
  printf '%s\0' "${sources[@]}" |
    xargs -0 -n 1 -P "$(get_job_count)" clang-tidy --quiet -p build/release \
      --extra-arg=-fno-caret-diagnostics --extra-arg="-I$PWD/src" --extra-arg="-I$PWD/include" \
      --extra-arg="-isystem$PWD/build/release/generated" || status=1
  return "$status"
}

check_python() {
  local files typed_files
  mapfile -t files < <(select_files '\.py$')
  ((${#files[@]} > 0)) || return 0
  if $is_fixing; then
    ruff check --quiet --fix-only "${files[@]}"
    ruff format --quiet "${files[@]}"
  fi
  local status=0
  ruff format --quiet --diff "${files[@]}" || status=1
  ruff check --quiet "${files[@]}" || status=1
  mapfile -t typed_files < <(printf '%s\n' "${files[@]}" | grep -v '^tests/')
  if ((${#typed_files[@]} > 0)); then
    /usr/bin/mypy --no-error-summary "${typed_files[@]}" || status=1
  fi
  return "$status"
}

check_shell() {
  local files
  mapfile -t files < <(select_files '\.sh$|^\.ci/run$')
  ((${#files[@]} == 0)) || shellcheck --format=gcc --external-sources --source-path=SCRIPTDIR "${files[@]}"
}

install_packages build lint
install_linters
if [[ -z $(select_files .) ]]; then
  echo "error: no file of the repository matches ${paths[*]}" >&2
  exit 1
fi
status=0
check_shell || status=1
check_python || status=1
check_type_names || status=1
check_dependencies || status=1
check_include_cycles || status=1
check_cpp || status=1
exit "$status"
