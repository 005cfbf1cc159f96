"""Runs `import`, `export` and `table` on one table."""

import json
import subprocess
from pathlib import Path
from typing import Any

import numpy as np
from support.local_cluster import Cluster, run_batchstore


def make_matrix(row_count: int = 301, dimension: int = 12, dtype: str = "float32") -> Any:
    return np.random.default_rng(row_count).uniform(0, 100, (row_count, dimension)).astype(dtype)


def save_array(path: Path, array: Any) -> Path:
    np.save(path, array)
    return path


def drop_all_tables(client: Any) -> None:
    for info in sorted(client.list_tables(), key=lambda info: not info.is_snapshot):
        client.drop_table(info.name)


class Commands:
    """Runs commands on one table of a cluster."""

    def __init__(self, cluster: Cluster, table: str, directory: Path) -> None:
        self.connection = ("--cluster", cluster.cluster_file)
        self.target = (*self.connection, table)
        self.table = table
        self.output = directory / "output.npy"

    def import_files(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        return run_batchstore("import", *self.target, *arguments)

    def export_array(self, *arguments: object) -> Any:
        run_batchstore("export", *self.target, self.output, *arguments)
        return np.load(self.output)

    def is_listed(self) -> bool:
        tables = json.loads(run_batchstore("table", "list", *self.connection, "--json").stdout)["tables"]
        return self.table in [table["name"] for table in tables]
