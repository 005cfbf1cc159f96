#!/usr/bin/env bash
# Measures lookups on the scale model during each online change, and the uniform goodput before and after a second group
# is added. Usage: online_changes.sh NEW_DIRECTORY
set -euo pipefail

readonly directory=${1:?expected a directory for the cluster}
readonly executable=${BATCHSTORE_EXECUTABLE:-build/release/batchstore}
readonly cluster_option=--cluster=$directory/cluster.toml

# Usage: run_bench LABEL OPTIONS...
run_bench() {
  local report
  report=$("$executable" bench "$cluster_option" --workers 100 --cache-bytes 0 --json "${@:2}")
  python3 -c 'import json, sys
report = json.load(sys.stdin)
print(sys.argv[1], {key: report[key] for key in ("rows_per_second", "batch_p99_ms", "failed_batches", "wrong_rows")})' "$1" <<<"$report"
}

# Usage: measure_change LABEL RATE COMMAND...
measure_change() {
  local start_time=$((EPOCHSECONDS + 8))
  run_bench "$1" --rows 200000 --zipf 1.1 --rate "$2" --update-rate $(($2 / 750)) --seconds 15 --start-at "$start_time" &
  sleep 10
  "${@:3}" >&2
  echo "$1 ended $((EPOCHSECONDS - start_time)) s into the load"
  wait $!
}

change_tables() {
  "$executable" table create "$cluster_option" items --rows 1000000 --dim 1024
  for _ in {1..10}; do
    "$executable" table create "$cluster_option" new --rows 1000000 --dim 1024
    "$executable" table resize "$cluster_option" new --rows 2000000000
    "$executable" table rename "$cluster_option" new items --replace
  done
}

mkdir "$directory"
trap '"$executable" cluster down --dir "$directory"' EXIT
"$executable" cluster up --dir "$directory" --servers 240 --read-budget 500 >&2
run_bench "one group" --rows 200000 --zipf 0 --rate 90000 --seconds 3 --find-goodput
measure_change "no change" 75000 true
measure_change "resizes and replacements" 75000 change_tables
measure_change "expansion" 75000 "$executable" cluster expand --dir "$directory" --servers 480
run_bench "two groups" --rows 200001 --zipf 0 --rate 180000 --seconds 3 --find-goodput
measure_change "budget change" 75000 "$executable" cluster set-read-budget --dir "$directory" 600
