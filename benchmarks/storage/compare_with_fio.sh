#!/usr/bin/env bash
# Alternates fio and the given benchmark programs on 2 GB of data. Reads run with a 256 MB memory limit.
# Needs the packages in packages/benchmarks.txt, root, and a memory cgroup (version 1) in which it may
# create a child.
# Usage: compare_with_fio.sh DIRECTORY PROGRAM...
# Environment: REPEATS (3), READ_SECONDS (3).
set -euo pipefail
directory=$(mktemp -d "$1/compare.XXXXXX")
shift
read_seconds=${READ_SECONDS:-3}
cgroup=/sys/fs/cgroup/memory$(awk -F: '$2 == "memory" {print $3}' /proc/self/cgroup)/store-benchmark-$$
trap 'rm -rf "$directory"; rmdir "$cgroup"' EXIT
mkdir "$cgroup"
echo 256000000 >"$cgroup/memory.limit_in_bytes"

run_fio() {
  fio --name=fio --filename="$directory/fio" --size=2g --direct=1 --ioengine=libaio --output-format=json "$@" |
    jq -r --arg title "fio $*" '.jobs[0] | "\($title): \(.read.iops + .write.iops | round)/s," +
      " \((.read.bw_bytes + .write.bw_bytes) / 1e6 | round) MB/s"'
}

for _ in $(seq "${REPEATS:-3}"); do
  run_fio --rw=write --bs=1m --iodepth=8 --end_fsync=1
  for block_size in 4k 8k; do
    run_fio --rw=randread --bs=$block_size --iodepth=64 --time_based --runtime="$read_seconds"
  done
  rm "$directory/fio"
  for program in "$@"; do
    basename "$program"
    mkdir "$directory/store"
    sync -f "$directory"
    "$program" --directory "$directory/store" import
    for file in "$directory"/store/*; do dd if="$file" iflag=nocache count=0 status=none; done
    (
      echo $BASHPID >"$cgroup/cgroup.procs"
      # Like fio's jobs, in a session of its own, which gives it a scheduler autogroup.
      exec setsid --wait "$program" --directory "$directory/store" --seconds "$read_seconds" read
    )
    rm -r "$directory/store"
    sync -f "$directory"
  done
done
