#!/usr/bin/env bash
# Adds 8 KiB to a guest's 128 MiB. Under emulation, QEMU 7.2 sometimes corrupts the memory of a
# migrating guest if its size is round, and a flavor has whole MiB.
arguments=()
previous=
for argument in "$@"; do
  [[ "$previous $argument" != "-m 128" ]] || argument=131080k
  arguments+=("${argument/\"size\":134217728/\"size\":134225920}")
  previous=$argument
done
exec /usr/bin/qemu-system-x86_64.real "${arguments[@]}"
