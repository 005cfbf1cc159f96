"""Measures the variants of src/io/experiment.h on one encrypted cluster. Run it under `unshare --net`."""

import json, mmap, os, struct, subprocess, sys, tempfile, time
from pathlib import Path

from reporting.processes import run_command, stream_results

mode, server_count, worker_count, row_count = sys.argv[1:5]
executable = Path("build/release/batchstore").resolve()
with tempfile.TemporaryDirectory() as name:
    directory = Path(name)
    os.environ["BATCHSTORE_VARIANT_FILE"] = f"{name}/variant"
    (directory / "variant").write_bytes(bytes(4))
    variant = mmap.mmap(os.open(directory / "variant", os.O_RDWR), 4)
    namespace = subprocess.Popen(["unshare", "--net", "sleep", "300"])
    time.sleep(0.3)
    enter = f"nsenter --net=/proc/{namespace.pid}/ns/net"
    run_shell = lambda command: run_command(["sh", "-ec", command])
    run_shell(
        f"ip link set lo up; ip link add veth0 type veth peer name veth1 netns {namespace.pid}; ip addr add 10.9.0.1/24 dev veth0; ip link set veth0 up; {enter} ip addr add 10.9.0.2/24 dev veth1; {enter} ip link set veth1 up"
    )
    if mode == "packets":
        run_shell(
            f"ethtool -K veth0 tso off tx-udp-segmentation off; {enter} ethtool -K veth1 tso off tx-udp-segmentation off"
        )
    (directory / "hosts").write_text(f"10.9.0.1 {server_count}\n")
    run_shell(
        f"{executable} cluster plan {name}/hosts --dir {name}/plan --data-root {name}/data --read-budget 0 --allow-data-loss"
    )

    def count_packets():
        fields = next(line.split() for line in open("/proc/self/net/dev") if line.split()[0] == "veth0:")
        return int(fields[2]) + int(fields[10])

    def measure_variants(label, prefix, workers, batch, variants):
        load = f"--batch {batch} --in-flight 1 --seconds 1.2"
        command = f"{prefix} {executable} bench --cluster {name}/plan/cluster.toml --json --rows {row_count} --cache-bytes 0 --workers {workers} {load} --warmup {3 if batch == 64 else 0.7}".split()
        variant[:] = struct.pack("I", variants[0])
        cells = []
        for index, result in enumerate(
            stream_results(command + [f"--then={load} --warmup 0.5"] * (len(variants) - 1), process_ids)
        ):
            variant[:] = struct.pack("I", [*variants, 0][index + 1])
            assert result["wrong_rows"] + result["stale_rows"] + result["failed_batches"] == 0
            cells.append(
                f"{variants[index]}:{1e6 / result['rows_per_cpu_second']:.1f}/{result['batch_p50_ms']:.0f}ms/{result['datagram_reads'] / result['tokens']:.0%}"
            )
        print(label, batch, *cells, flush=True)

    try:
        run_shell(f"{executable} cluster start-host --dir {name}/plan 10.9.0.1")
        status = run_shell(
            f"for i in $(seq 60); do {executable} cluster status --dir {name}/plan --json > {name}/status && break; sleep 0.5; done; cat {name}/status"
        )
        process_ids = [node["pid"] for node in json.loads(status)["nodes"]]
        if mode == "loopback":
            measure_variants(mode, "", worker_count, 64, [0, 1, 2, 4, 8, 0, 16, 32, 128, 256, 293, 0])
            measure_variants(mode, "", min(32, int(worker_count)), 4096, [0, 1, 16, 32, 256, 0])
        for mtu in () if mode == "loopback" else (1500, 9000):
            run_shell(f"ip link set veth0 mtu {mtu}; {enter} ip link set veth1 mtu {mtu}")
            if mode == "veth":
                measure_variants(mtu, enter, worker_count, 64, [0, 1, 64])
                measure_variants(mtu, enter, min(32, int(worker_count)), 4096, [0])
                continue
            for value in (0, 0, 64):
                variant[:] = struct.pack("I", value)
                first_count = count_packets()
                result = json.loads(
                    run_shell(
                        f"{enter} {executable} bench --cluster {name}/plan/cluster.toml --json --rows {row_count} --cache-bytes 0 --workers {worker_count} --batch 8 --rate 2000 --seconds 3"
                    )
                )
                print(
                    mtu,
                    value,
                    (count_packets() - first_count) / result["requested_rows"],
                    result["datagram_reads"] / result["tokens"],
                    result["wrong_rows"],
                    result["failed_batches"],
                )
    finally:
        namespace.kill()
        run_shell(f"{executable} cluster down --dir {name}/plan")
