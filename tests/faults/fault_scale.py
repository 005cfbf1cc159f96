"""The two sizes at which the fault scenarios run. BATCHSTORE_FAULT_SCALE selects `quick` or `full`.

BATCHSTORE_FAULT_GATEWAYS is the gateway count of the scenarios that do not choose one.
"""

import os
from dataclasses import dataclass

from support.local_cluster import TOLERANT_TIMING

READ_BUDGET = 500
GATEWAY_COUNT = int(os.environ.get("BATCHSTORE_FAULT_GATEWAYS", "0"))


@dataclass(frozen=True)
class Scale:
    server_count: int
    code: str
    two_group_code: str
    timing_options: tuple[str, ...]
    bench_rows: int
    import_rows: int  # Of 16 KiB.
    worker_count: int
    spike_worker_count: int
    rows_per_second: int
    updates_per_second: int
    recorder_options: tuple[object, ...]
    load_seconds: int  # Of one measured period, which has the fault near its start.
    etcd_outage_seconds: int
    random_fault_count: int
    snapshot_count: int
    family_servers: dict[str, int]  # The server count for each code of the family test.


QUICK_SCALE = Scale(
    server_count=16,
    code="simplex15",
    two_group_code="simplex7",
    timing_options=TOLERANT_TIMING,
    bench_rows=500,
    import_rows=1200,
    worker_count=2,
    spike_worker_count=30,
    rows_per_second=1000,
    updates_per_second=10,
    recorder_options=("--rows", 64, "--dimension", 256, "--clients", 3),
    load_seconds=2,
    etcd_outage_seconds=3,
    random_fault_count=6,
    snapshot_count=1,
    family_servers={"simplex7": 7, "parity3,parity3": 9, "parity4,simplex7": 28, "replica3": 8},
)

FULL_SCALE = Scale(
    server_count=480,
    code="simplex15,simplex15",
    two_group_code="simplex15,simplex15",
    timing_options=(),
    bench_rows=50_000,
    import_rows=4000,
    worker_count=300,
    spike_worker_count=300,
    rows_per_second=150_000,
    updates_per_second=200,
    recorder_options=("--rows", 256, "--dimension", 1024, "--clients", 4, "--write-interval-ms", 100),
    load_seconds=8,
    etcd_outage_seconds=60,
    random_fault_count=12,
    snapshot_count=3,
    family_servers={
        "simplex31": 31,
        "simplex63": 63,
        "simplex127": 127,
        "parity3,parity3,parity3,parity3,parity3": 243,
        "parity4,simplex7,simplex15": 420,
        "parity4,parity8,simplex15": 480,
        "parity3,parity5,simplex31": 465,
        "lifted8": 480,
        "replica14": 480,
    },
)

SCALE = {"quick": QUICK_SCALE, "full": FULL_SCALE}[os.environ.get("BATCHSTORE_FAULT_SCALE", "quick")]
