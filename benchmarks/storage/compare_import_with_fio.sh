#!/usr/bin/env bash
# Alternates fio's sequential writes with imports of a file into a local cluster, once for each
# part count, and exports and compares the first table. Needs the packages in packages/benchmarks.txt.
# Usage: compare_import_with_fio.sh DIRECTORY BATCHSTORE SERVER_COUNT ROW_COUNT PART_COUNT...
# Environment: ROW_BYTES (4096), REPEATS (3), and FIO_SIZE (3g), which should be near the size of the symbols.
set -euo pipefail
directory=$(mktemp -d "$1/compare.XXXXXX")
batchstore=$2 server_count=$3 row_count=$4 row_bytes=${ROW_BYTES:-4096}
trap '"$batchstore" cluster down --dir "$directory/cluster" >/dev/null; rm -rf "$directory"' EXIT
"$batchstore" cluster up --dir "$directory/cluster" --servers "$server_count" --read-budget 0 >/dev/null
table=(--cluster "$directory/cluster/cluster.toml" rows)
head -c $((row_count * row_bytes)) /dev/urandom >"$directory/input"

run_measured() { /usr/bin/time -a -o "$directory/peak-kib" -f %M "$batchstore" "$@" &>>"$directory/log"; }

exit_with_log() {
  tail "$directory/log" >&2
  exit 1
}

# Runs the command $3..., and prints the title $1, the rate of the bytes that function $2 counts, and the peak memory.
print_rate() {
  local start_time end_time
  sync -f "$directory"
  : >"$directory/peak-kib"
  start_time=${EPOCHREALTIME/./}
  "${@:3}" || exit_with_log
  end_time=${EPOCHREALTIME/./}
  echo -n "$1: $(($($2) / (end_time - start_time))) MB/s in $(((end_time - start_time) / 1000)) ms," \
    "$(($(sort -n "$directory/peak-kib" | tail -1) / 1024)) MiB; "
}

count_symbol_bytes() { find "$directory/cluster" -name 'symbols-*' -print0 | du -cB1 --files0-from=- | tail -1 | cut -f1; }
count_row_bytes() { echo $((row_count * row_bytes)); }

import_parts() {
  local index process processes=() part=()
  for ((index = 0; index < $1; ++index)); do
    (($1 == 1)) || part=(--part "$index/$1")
    run_measured import "${table[@]}" "$directory/input" --shape "$row_count,$row_bytes" --dtype uint8 "${part[@]}" &
    processes+=($!)
  done
  for process in "${processes[@]}"; do wait "$process" || return; done
}

drop_table() {
  "$batchstore" table drop "${table[@]}" >/dev/null
  while [[ -n $(find "$directory/cluster" -name 'symbols-*' 2>/dev/null) ]]; do sleep 0.2; done
}

for _ in $(seq "${REPEATS:-3}"); do
  sync -f "$directory"
  fio --name=fio --filename="$directory/fio" --size="${FIO_SIZE:-3g}" --direct=1 --ioengine=libaio --rw=write \
    --bs=1m --iodepth=8 --end_fsync=1 --unlink=1 --output-format=json |
    jq -j '"fio: \(.jobs[0].write.bw_bytes / 1e6 | round) MB/s; "'
  for part_count in "${@:5}"; do
    print_rate "import in $part_count" count_symbol_bytes import_parts "$part_count"
    if [[ $part_count == "$5" ]]; then
      print_rate export count_row_bytes run_measured export "${table[@]}" "$directory/output" --raw
      cmp "$directory/input" "$directory/output"
      rm "$directory/output"
    fi
    drop_table
  done
  echo
done
