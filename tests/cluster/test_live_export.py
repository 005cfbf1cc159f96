"""The temporary snapshot of an export."""

import shutil
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import batchstore
import numpy as np
import pytest
from support.local_cluster import EXECUTABLE, get_error, run_batchstore, wait_until
from support.table_commands import drop_all_tables

ROW_COUNT = 2000
WRITTEN_IDS = [0, ROW_COUNT // 2, ROW_COUNT - 1]


@pytest.fixture
def client(shared_cluster):
    with batchstore.connect(shared_cluster.cluster_file) as client:
        yield client
        drop_all_tables(client)


@pytest.fixture
def live_table(client):
    """A thread increments the rows WRITTEN_IDS in turn."""
    table = client.create_table("live", ROW_COUNT, 1)
    is_finished = threading.Event()

    def increment_rows():
        while not is_finished.is_set():
            for row_id in WRITTEN_IDS:
                table.add([row_id], [[1]])

    with ThreadPoolExecutor(1) as pool:
        writer = pool.submit(increment_rows)
        yield table
        is_finished.set()
        writer.result()


def assert_one_instant(rows):
    first, middle, last = rows[WRITTEN_IDS, 0]
    assert first >= middle >= last >= first - 1


def is_being_exported(table):
    """Requires the table's snapshot `saved`."""
    try:
        table.restore_snapshot("saved")
    except batchstore.InvalidArgumentError as error:
        if "is being exported" not in str(error):
            raise
        return True
    return False


def test_export_has_the_rows_of_one_instant(client, live_table, tmp_path):
    path = tmp_path / "rows.npy"
    run_batchstore("export", "--cluster", client.cluster_file, "live", path)
    assert_one_instant(np.load(path))
    for table in (live_table, client.open_table("live", follow_name=True)):
        acknowledged_rows = table.get(range(ROW_COUNT))
        table.export(path)
        assert_one_instant(np.load(path))
        assert (np.load(path) >= acknowledged_rows).all()


def test_optimizer_state_is_exported_through_a_snapshot_of_its_table(live_table, tmp_path):
    state = live_table.open_optimizer_state("adam")
    state.put([3], [[1, 2, 3]])
    state.export(tmp_path / "state.npy", snapshot=True)
    np.testing.assert_array_equal(np.load(tmp_path / "state.npy"), state.get(range(ROW_COUNT)))


def test_parts_share_one_instant(client, live_table, tmp_path):
    paths = [tmp_path / f"{index}.safetensors" for index in range(3)]
    command = ("export", "--cluster", client.cluster_file, live_table.name, "--written-only")
    assert "all parts must start together" in get_error(*command, paths[1], "--part=1/3", "--timeout=2")
    with ThreadPoolExecutor(3) as pool:
        list(pool.map(lambda index: run_batchstore(*command, paths[index], f"--part={index}/3"), range(3)))
    assert_one_instant(client.import_table("copy", paths).get(range(ROW_COUNT)))


@pytest.mark.parametrize("ending", ["terminate", "kill", "drop"])
def test_snapshot_is_freed_however_the_export_ends(client, tmp_path, ending):
    table = client.create_table("large", 10**8, 1)
    table.create_snapshot("saved")
    command = [EXECUTABLE, "export", "--cluster", client.cluster_file, "large", tmp_path / "a.safetensors"]
    with subprocess.Popen([*command, "--timeout=5"], stderr=subprocess.PIPE) as process:
        try:
            wait_until(lambda: list(tmp_path.iterdir()), "the export has started")
            assert is_being_exported(table)
            assert [info.name for info in client.list_tables()] == ["large", "saved"]
            if ending == "terminate":
                process.terminate()
                process.wait()
                assert not is_being_exported(table)
            elif ending == "kill":
                with pytest.raises(subprocess.TimeoutExpired):
                    process.wait(12)  # Beyond the lease of 10 s.
                process.kill()
                wait_until(lambda: not is_being_exported(table), "the lease has expired")
            else:
                client.drop_table("saved")
                client.drop_table("large")
                assert b"dropped during the export" in process.communicate()[1]
        finally:
            process.kill()


def test_reader_exports_a_named_snapshot_or_opts_out(client, shared_cluster, tmp_path):
    table = client.create_table("items", 2, 1)
    table.create_snapshot("saved")
    table.put([1], [[5]])
    cluster_file = shutil.copy(client.cluster_file, tmp_path)
    (tmp_path / "secrets").mkdir()
    shutil.copy(shared_cluster.directory / "secrets/reader.secret", tmp_path / "secrets/client.secret")
    command, path = ("export", "--cluster", cluster_file), tmp_path / "rows.npy"
    error = get_error(*command, "items", path)
    assert "administrator secret" in error
    assert "--no-snapshot" in error
    run_batchstore(*command, "items", path, "--no-snapshot")
    assert np.load(path).tolist() == [[0], [5]]
    run_batchstore(*command, "saved", path)
    assert np.load(path).tolist() == [[0], [0]]
    lines = run_batchstore("table", "list", "--cluster", cluster_file).stdout.splitlines()
    assert [line.split()[3:] for line in lines[1:]] == [["items"], ["saved", "(snapshot)"]]


def test_an_export_that_gets_no_snapshot_fails(cluster, tmp_path):
    with batchstore.connect(cluster.cluster_file) as client:
        client.create_table("items", 2, 1).put([1], [[5]])
    cluster.run_command("stop-node", *(node["name"] for node in cluster.list_nodes(role="etcd")))
    command = ("export", "--cluster", cluster.cluster_file, "items", "--timeout=5")
    with ThreadPoolExecutor(2) as pool:
        errors = pool.map(
            lambda flags: get_error(*command, tmp_path / "a.safetensors", *flags), [[], ["--written-only"]]
        )
        run_batchstore(*command, tmp_path / "rows.npy", "--no-snapshot")
        assert all("cannot take a snapshot" in error for error in errors)
    assert not (tmp_path / "a.safetensors").exists()
    assert np.load(tmp_path / "rows.npy").tolist() == [[0], [5]]
