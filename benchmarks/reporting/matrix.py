"""The benchmark matrix: which workloads run on which clusters."""

from collections.abc import Hashable, Iterator, Sequence
from dataclasses import dataclass

DEFAULT_CODE = "simplex15,simplex15"
VALKEY = "valkey"
SOCKETS = "sockets"
TLS_SUFFIX = "+tls"  # Of a code or VALKEY.
NO_COPIES_SUFFIX = "+nocopies"  # Of a code: turns hot copies off.
WORKERS_PER_HOST = 8
DEFAULT_LAYOUTS = {
    "tokens": tuple(
        layout + suffix
        for suffix in ("", NO_COPIES_SUFFIX)
        for layout in (DEFAULT_CODE, "replica3", "replica14")
    ),
    "codes": (
        DEFAULT_CODE,
        "parity4,simplex7,simplex15",
        "parity3,parity5,simplex31",
        "parity4,parity8,simplex15",
        "parity3,parity3,parity3,parity3,parity3",
        "qc20_6,qc24_8",
        "qc17_8,qc27_10",
        "simplex127",
        "lifted8",
        "replica4",
        "replica14",
    ),
    "cpu": (DEFAULT_CODE, SOCKETS, VALKEY, DEFAULT_CODE + TLS_SUFFIX, VALKEY + TLS_SUFFIX),
    "scaling": (DEFAULT_CODE,),
}
ZIPF_EXPONENTS = (0.99, 1.1, 1.3)
CACHED_WORKLOADS = ("Zipf 1.1", "Zipf 1.1, updates", "Zipf 1.1, 10x updates")
SEARCH_PRECISION = 0.015
EVENT_INTERVAL_ROUNDS = 200  # Between bursts, and between moves of the hot set.
UPDATES_PER_TOKEN = 200 / (480 * 500)
DOWN_FRACTION = 0.05
SCALING_FACTOR = 4
# SCALING_FACTOR times the defaults, so that the larger cluster's heartbeats need no more CPU time.
SCALING_SETTINGS = (
    "timing.heartbeat_interval_ms=200",
    "timing.lag_timeout_ms=500",
    "timing.lease_duration_ms=1600",
    "timing.delta_retention_ms=4000",
)


@dataclass(frozen=True)
class Scale:
    """The size of a run. The defaults are the one-machine scale model."""

    servers: int = 480
    workers: int = 300
    rows: int = 200_000
    read_budget: int = 500
    cache_bytes: int = 24 << 20
    warmup_seconds: float = 3
    trial_seconds: float = 6

    def get_token_rate(self) -> int:
        return self.servers * self.read_budget


@dataclass(frozen=True)
class Workload:
    name: str
    client_options: str  # Workloads that agree in these can share the workers of one `batchstore bench`.
    load_options: str
    metric: str = "goodput"  # The field of the result that tables show.
    down_count: int = 0

    def list_options(self) -> list[str]:
        return [*self.client_options.split(), *self.load_options.split()]

    def get_numeric_option(self, name: str) -> float:
        """Return the value of the option `name`, or 0 if it is absent."""
        options = self.list_options()
        return float(options[options.index(name) + 1]) if name in options else 0


@dataclass(frozen=True)
class Point:
    """One measurement. Points with equal results of `get_cluster_key` share a cluster."""

    suite: str
    layout: str
    read_budget: int
    workload: Workload
    has_cache: bool = False
    server_factor: int = 1  # Multiplies Scale.servers.
    settings: tuple[str, ...] = ()  # Values for `cluster up --set`.
    initial_rate: float = 0  # The first rate of a goodput search, in rows/s. With 0, `bench` estimates it.

    def get_cluster_key(self) -> Hashable:
        return self.layout, self.read_budget, self.server_factor, self.settings


def list_large_lookup_workloads(scale: Scale, common_options: str) -> Iterator[Workload]:
    """Yield closed loops, since 65,536 ids take longer than the latency bound even on an idle cluster."""
    for batch, worker_limit in ((4096, 32), (65536, 4)):
        for exponent in (0, 1.1):
            yield Workload(
                f"{batch:,} ids, Zipf {exponent}",
                f"--workers {min(scale.workers, worker_limit)}",
                f"{common_options} --zipf {exponent} --batch {batch} --in-flight 1",
                "rows_per_second",
            )


def list_token_workloads(scale: Scale) -> list[Workload]:
    """Return the workloads that the read budget limits. Those with servers down come last."""
    update_rate = scale.get_token_rate() * UPDATES_PER_TOKEN
    interval = f"{EVENT_INTERVAL_ROUNDS / scale.read_budget:g}"
    clients = f"--workers {scale.workers}"
    common = f"--seconds {scale.trial_seconds}"
    search = f"{common} --find-goodput --precision {SEARCH_PRECISION}"
    skewed = f"{search} --zipf 1.1"
    bursts = f"{common} --zipf 1.1 --rate {scale.get_token_rate() / 4:g} --burst-interval {interval}"
    down_count = max(1, round(scale.servers * DOWN_FRACTION))
    return [
        Workload("Zipf 0", clients, search),
        *(
            Workload(f"Zipf {exponent}{suffix}", clients, f"{search} --zipf {exponent} --batch {batch}")
            for batch, suffix in ((64, ""), (8, ", batch 8"), (1, ", batch 1"))
            for exponent in ZIPF_EXPONENTS
        ),
        Workload("Zipf 1.1, lock step", clients, f"{skewed} --lock-step"),
        Workload("Zipf 1.1, moving hot set", clients, f"{skewed} --hot-shift-interval {interval}"),
        Workload("Zipf 1.1, updates", clients, f"{skewed} --update-rate {update_rate:g}"),
        Workload("Zipf 1.1, 10x updates", clients, f"{skewed} --update-rate {10 * update_rate:g}"),
        Workload("Burst on a cold row", clients, bursts, "burst_p99_ms"),
        Workload("Burst on 16 cold rows", clients, f"{bursts} --burst-rows 16", "burst_p99_ms"),
        *list_large_lookup_workloads(scale, common),
        Workload("Zipf 1.1, 5% of servers down", clients, skewed, down_count=down_count),
    ]


def list_cpu_workloads(scale: Scale, layout: str) -> Iterator[Workload]:
    """Yield closed loops on uniform ids. Larger lookups get fewer workers, to bound their buffers."""
    for batch, in_flight, worker_limit, row_bytes in (
        (64, 1, scale.workers, 4096),
        (64, 8, scale.workers, 4096),
        (4096, 1, 32, 4096),
        (65536, 1, 16, 4096),
        (64, 8, scale.workers, 512),
        (4096, 1, 32, 512),
    ):
        name = f"{batch:,} ids, {in_flight} in flight, {row_bytes:,} B"
        clients = f"--workers {min(scale.workers, worker_limit)}"
        load = f"--batch {batch} --in-flight {in_flight} --seconds {scale.trial_seconds}"
        if layout != SOCKETS:
            yield Workload(name, f"{clients} --row-bytes {row_bytes}", load, "rows_per_second")
        elif (batch, row_bytes) == (64, 4096):
            yield Workload(name, clients, load, "rows_per_second")


def list_scaling_points(layout: str, scale: Scale) -> Iterator[Point]:
    """Yield read-only searches, with few workers and small rows to bound the sockets and the disk space."""
    clients = f"--workers {min(scale.workers, 64)} --row-bytes 512"
    search = f"--seconds {scale.trial_seconds} --find-goodput --precision {SEARCH_PRECISION}"
    for factor in (1, SCALING_FACTOR):
        for exponent in (0, 1.1):
            name = f"Zipf {exponent}, {factor * scale.servers:,} servers"
            yield Point(
                "scaling",
                layout,
                scale.read_budget,
                Workload(name, clients, f"{search} --zipf {exponent}"),
                server_factor=factor,
                settings=SCALING_SETTINGS,
                initial_rate=factor * scale.get_token_rate(),
            )


def list_points(suite: str, layouts: Sequence[str], scale: Scale) -> Iterator[Point]:
    for layout in layouts or DEFAULT_LAYOUTS[suite]:
        if suite == "cpu":
            yield from (Point(suite, layout, 0, workload) for workload in list_cpu_workloads(scale, layout))
        elif layout.removesuffix(TLS_SUFFIX) in (VALKEY, SOCKETS):
            continue
        elif suite == "scaling":
            yield from list_scaling_points(layout, scale)
        else:
            for workload in list_token_workloads(scale):
                if suite == "tokens":
                    yield Point(suite, layout, scale.read_budget, workload)
                    if workload.name in CACHED_WORKLOADS:
                        yield Point(suite, layout, scale.read_budget, workload, has_cache=True)
                elif workload.name in ("Zipf 0", "Zipf 1.1", "Burst on a cold row"):
                    yield Point(suite, layout, scale.read_budget, workload)
