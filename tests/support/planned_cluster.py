"""Plans clusters whose hosts are addresses of this machine's loopback interface."""

import random
from pathlib import Path

from support.local_cluster import TOLERANT_TIMING, Cluster, run_batchstore


def choose_loopback_hosts(host_count: int) -> list[str]:
    """Returns addresses in a random subnet, so that concurrent tests can use the same ports."""
    subnet = f"127.{random.randrange(1, 255)}.{random.randrange(1, 255)}"
    return [f"{subnet}.{index + 1}" for index in range(host_count)]


def plan_cluster(root: Path, host_list: str, *options: object, **run_options: object) -> Cluster:
    """Writes the plan to root/plan. The nodes keep their data below `root` too."""
    host_file = root / "hosts.txt"
    host_file.write_text(host_list)
    run_batchstore(
        *("cluster", "plan", host_file, "--dir", root / "plan", "--data-root", root / 'node\'s "data" %i'),
        "--allow-data-loss",
        *TOLERANT_TIMING,
        *options,
        **run_options,
    )
    return Cluster(root / "plan")
