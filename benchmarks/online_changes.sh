#!/usr/bin/env bash
# Measures lookups on the scale model during each online change, and the uniform goodput before and after a second group
# is added. Usage: online_changes.sh NEW_DIRECTORY tables|expansion|goodput|rebuild
set -euo pipefail

readonly directory=${1:?expected a directory for the cluster}
readonly subject=${2:?expected tables, expansion, goodput or rebuild}
readonly executable=${BATCHSTORE_EXECUTABLE:-build/release/batchstore}
readonly cluster_option=--cluster=$directory/cluster.toml

# Usage: run_bench LABEL OPTIONS...
run_bench() {
  local report
  report=$("$executable" bench "$cluster_option" --workers 100 --cache-bytes 0 --json "${@:2}")
  python3 -c 'import json, sys
report = json.load(sys.stdin)
keys = "rows_per_second", "tokens_per_row", "batch_p99_ms", "batch_max_ms", "write_max_ms", "failed_batches", "wrong_rows"
print(sys.argv[1], {key: round(report[key], 2) for key in keys}, report.get("first_error", ""))' "$1" <<<"$report"
}

# Usage: measure_change LABEL RATE COMMAND...
measure_change() {
  local start_time=$((EPOCHSECONDS + 5)) TIMEFORMAT="$1 took %R s"
  run_bench "$1" --rows 200000 --zipf 1.1 --rate "$2" --update-rate $(($2 / 750)) --warmup 2 --seconds 8 --start-at "$start_time" &
  sleep 6
  time "${@:3}" >&2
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

# Usage: start_cluster SERVER_COUNT [READ_BUDGET]
start_cluster() {
  "$executable" cluster up --dir "$directory" --servers "$1" --read-budget "${2:-500}" >&2
  "$executable" bench "$cluster_option" --rows 200000 --load-only >&2
  sync
}

measure_tables() {
  start_cluster 480
  measure_change "no change" 150000 true
  measure_change "resizes and replacements" 150000 change_tables
  measure_change "snapshot" 150000 "$executable" table snapshot "$cluster_option" bench-200000x4096 checkpoint
  measure_change "budget change" 150000 "$executable" cluster set-read-budget --dir "$directory" 600
}

measure_expansion() {
  start_cluster 240
  measure_change "no change" 75000 true
  measure_change "expansion" 75000 "$executable" cluster expand --dir "$directory" --servers 480
}

# The low budget makes tokens the limit, and not the machine.
measure_goodput() {
  start_cluster 240 100
  run_bench "one group" --rows 200000 --zipf 0 --rate 18000 --seconds 5 --find-goodput
  "$executable" cluster expand --dir "$directory" --servers 480 >&2
  run_bench "two groups" --rows 200001 --zipf 0 --rate 36000 --seconds 5 --find-goodput
}

# Each of 24 servers rebuilds 12,500 symbols, while lookups take 65% of the other servers' tokens.
measure_rebuild() {
  local names=(server-{0..207..9}) name TIMEFORMAT="rebuild took %R s"
  start_cluster 225
  "$executable" cluster stop-node --dir "$directory" "${names[@]}" >&2
  for name in "${names[@]}"; do rm -r "$directory/nodes/$name/data"; done
  run_bench "rebuild" --rows 200000 --zipf 0 --rate 59000 --seconds 35 --start-at $((EPOCHSECONDS + 3)) &
  sleep 3
  time {
    "$executable" cluster start-node --dir "$directory" "${names[@]}" >&2
    while [[ $("$executable" cluster status --dir "$directory" --json) == *'"catching_up"'* ]]; do sleep 0.5; done
  }
  wait $!
}

mkdir "$directory"
trap '"$executable" cluster down --dir "$directory"' EXIT
"measure_$subject"
