#!/usr/bin/env bash
# Compares ways to make an 8 KiB write to a preallocated file durable, with 450 logs on one disk.
# Usage: compare_sync_methods.sh DIRECTORY
set -euo pipefail
directory=$(mktemp -d "$1/sync-methods.XXXXXX")
trap 'rm -rf "$directory"' EXIT
common=(--name=log --directory="$directory" --numjobs=450 --thread --size=1m --rw=write --group_reporting)
fio "${common[@]}" --bs=1m --direct=1 --end_fsync=1 --output=/dev/null

for method in "--fdatasync=1" "--sync=dsync" "--sync=dsync --direct=1" \
  "--sync=dsync --direct=1 --ioengine=io_uring" "--sync=dsync --direct=1 --ioengine=libaio"; do
  read -ra options <<<"$method"
  result=$(fio "${common[@]}" "${options[@]}" --bs=8k --time_based --runtime=4 --invalidate=0 \
    --output-format=json)
  jq -r --arg method "$method" '
    .jobs[0] | "\($method): \(.write.iops | round) syncs/s," +
    " mean \((.write.lat_ns.mean + .sync.lat_ns.mean) / 1e3 | round) us," +
    " \((.usr_cpu + .sys_cpu) * .job_runtime * 10 / .write.total_ios | round) us of CPU per sync"' <<<"$result"
done
