#!/usr/bin/env bash
# Searches all states of one instance of a model, and prints the verifier's report.
# Exits with status 0 only if the search was complete and found no violation.
#
# Usage: check_model.sh MODEL [MACRO[=VALUE]]...
#   check_model.sh replication HOLDER_COUNT=3 'VIEWS=EVICT(1),TAKEOVER' OLD_DISK REMOVED_RULE=DISK_CHECK
#
# OPTIMIZATION_LEVEL=1 triples the compilation time and nearly halves the search time, which suits a large instance.
set -euo pipefail

model_path=$(dirname "$(realpath "$0")")/${1:?usage: check_model.sh MODEL [MACRO[=VALUE]]...}.pml
definitions=()
for macro in "${@:2}"; do
  definitions+=("#define ${macro/=/ }")
  if [[ $macro == VIEWS=* ]]; then
    commas=${macro//[^,]/}
    definitions+=("#define VIEW_COUNT $((${#commas} + 1))")
  fi
done

build_directory=$(mktemp --directory)
trap 'rm -r "$build_directory"' EXIT
cd "$build_directory"
printf '%s\n' "${definitions[@]}" "#include \"$model_path\"" >instance.pml
# -o2 keeps the variables that are only written, since they hold the results of the assertions.
spin -o2 -a instance.pml
# Every action reads global state, so partial order reduction gains nothing. HC4 stores 64-bit state hashes.
gcc "-O${OPTIMIZATION_LEVEL:-0}" -w -DSAFETY -DNOREDUCE -DNOFAIR -DHC4 -DMEMLIM=16000 pan.c -o pan
./pan -E -n -w22 -m200000 | tee report.txt
if [[ -f instance.pml.trail ]]; then
  ./pan -r instance.pml.trail | grep -F '[D_STEP'
  exit 1
fi
! grep -qE 'Search not completed|max search depth too small' report.txt
