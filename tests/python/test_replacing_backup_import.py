"""A snapshot of a table that the import of a sparse backup is replacing."""

import signal
import subprocess

import batchstore
import numpy as np
import pytest
from support.local_cluster import EXECUTABLE, wait_until


@pytest.fixture
def snapshot_during_import(local_cluster, client, create_table, tmp_path):
    """Returns whether the snapshot was refused, and the names of the staging tables after the import."""
    table = create_table()
    table.put([1, 2], np.ones((2, 4), "float32"))
    table.export(tmp_path / "backup.safetensors", written_only=True)
    earlier_names = {info.name for info in client.list_tables()}

    def list_staging_names():
        return {
            info.name for info in client.list_tables() if info.name.startswith("restore-")
        } - earlier_names

    def start_part(index):
        arguments = (table.name, tmp_path / "backup.safetensors", "--replace", f"--part={index}/2")
        return subprocess.Popen(
            [EXECUTABLE, "import", "--cluster", local_cluster.cluster_file, "--timeout=120", *arguments],
            process_group=0,
        )

    def count_restored_rows(part_index):
        names = [name for name in list_staging_names() if name.endswith("-progress")]
        return names and client.open_table(names[0]).get(part_index)[1]

    with start_part(0) as first_part:
        wait_until(lambda: count_restored_rows(0), "part 0 has put its row")
        first_part.send_signal(signal.SIGSTOP)
        try:
            with start_part(1) as second_part:
                wait_until(lambda: count_restored_rows(1), "part 1 has put its row")
                second_part.kill()
            table.create_snapshot(f"{table.name}-snapshot")
            is_refused = False
        except batchstore.InvalidArgumentError:
            is_refused = True
        finally:
            first_part.send_signal(signal.SIGCONT)
    return is_refused, list_staging_names()


def test_the_import_keeps_its_progress(snapshot_during_import):
    is_refused, staging_names = snapshot_during_import
    assert len(staging_names) == (0 if is_refused else 2)


def test_the_snapshot_is_refused(snapshot_during_import):
    is_refused, _ = snapshot_during_import
    assert is_refused
