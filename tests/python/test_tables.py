"""The catalog, import and export, statistics and LocalCluster."""

import multiprocessing
import pickle
from concurrent.futures import ThreadPoolExecutor

import batchstore
import numpy as np
import pytest
from numpy.testing import assert_array_equal
from safetensors.numpy import load_file, save_file
from support.local_cluster import TOLERANT_TIMING, Cluster

ROWS = np.random.default_rng(1).random((50, 8), np.float32)


def test_create_list_and_drop(client):
    table = client.create_table("größe", rows=10**6, dim=1024, dtype="float16")
    assert (table.name, table.rows, table.dim, table.dtype) == ("größe", 10**6, 1024, "float16")
    assert client.open_table("größe").info == table.info
    assert table.info in client.list_tables()
    with pytest.raises(batchstore.AlreadyExistsError):
        client.create_table("größe", rows=1, dim=1)
    client.drop_table("größe")
    assert table.info not in client.list_tables()
    with pytest.raises(batchstore.NotFoundError, match="größe"):
        client.open_table("größe")


@pytest.mark.parametrize(
    "options",
    [
        {"rows": -1},
        {"rows": 1.5},
        {"dim": 2**32 + 4},
        {"dtype": "complex64"},
        {"name": 1},
        {"name": "\udc80"},
    ],
    ids=ascii,
)
def test_invalid_options_are_named(client, options):
    with pytest.raises(batchstore.InvalidArgumentError, match=f"^{next(iter(options))} is"):
        client.create_table(**{"name": "invalid", "rows": 10, "dim": 4, **options})


def test_invalid_timeouts_are_refused(create_table):
    table = create_table()
    for timeout in (-1, float("nan"), "1"):
        with pytest.raises(batchstore.InvalidArgumentError, match="timeout"):
            table.get([1], timeout=timeout)
    assert table.prefetch([1], timeout=float("inf")).result(float("inf")).shape == (1, 4)


def test_missing_cluster_file_is_named(tmp_path):
    with pytest.raises(batchstore.Error, match=r"missing\.toml"):
        batchstore.connect(tmp_path / "missing.toml")


def test_closed_client_refuses_calls_but_completes_futures(client, create_table):
    table = create_table()
    future = table.prefetch([1])
    client.close()
    assert not future.result().any()
    with pytest.raises(batchstore.InvalidArgumentError, match="closed"):
        table.get([1])


def test_import_and_export(client, tmp_path):
    np.save(tmp_path / "0.npy", ROWS[:20])
    np.save(tmp_path / "1.npy", ROWS[20:])
    save_file({"weights": ROWS, "other": ROWS + 1}, tmp_path / "in.safetensors")
    ROWS.tofile(tmp_path / "raw")
    for table in (
        client.import_table("shards", tmp_path / "{0..1}.npy"),
        client.import_table("sorted", [tmp_path / "1.npy", tmp_path / "0.npy"], order="numeric"),
        client.import_table("named", str(tmp_path / "in.safetensors"), tensor="weights"),
        client.import_table("raw", tmp_path / "raw", dtype="float32", shape=ROWS.shape),
    ):
        assert_array_equal(table.get(range(50)), ROWS, strict=True)
    table.export(tmp_path / "out.npy")
    table.export(tmp_path / "out.safetensors", tensor="exported")
    assert_array_equal(np.load(tmp_path / "out.npy"), ROWS, strict=True)
    assert_array_equal(load_file(tmp_path / "out.safetensors")["exported"], ROWS, strict=True)
    with pytest.raises(batchstore.InvalidArgumentError, match=r"missing\.npy"):
        client.import_table("missing", tmp_path / "missing.npy")


def test_import_in_parts(client, tmp_path):
    np.save(tmp_path / "in.npy", ROWS)

    def import_part(index):
        return client.import_table("parts", tmp_path / "in.npy", part_index=index, part_count=3)

    with pytest.raises(batchstore.InvalidArgumentError, match="part 3/3"):
        import_part(3)
    with ThreadPoolExecutor(3) as pool:
        for table in pool.map(import_part, range(3)):
            assert_array_equal(table.get(range(50)), ROWS, strict=True)


def test_statistics(client, create_table):
    create_table().get([1, 2, 2])
    statistics = client.get_statistics()
    assert (statistics.requested_rows, statistics.cache_hits) == (3, 0)


def test_local_cluster_stops_and_keeps_only_a_given_directory(tmp_path):
    with batchstore.LocalCluster(3, directory=tmp_path, arguments=TOLERANT_TIMING) as cluster:
        cluster.connect().create_table("kept", rows=50, dim=8).put(range(50), ROWS)
    assert {node["state"] for node in Cluster(tmp_path).list_nodes()} == {"down"}
    with batchstore.LocalCluster(3, directory=tmp_path) as cluster:
        assert_array_equal(cluster.connect().open_table("kept").get(range(50)), ROWS)
    with batchstore.LocalCluster(3) as cluster:
        assert cluster.cluster_file.exists()
    assert not cluster.directory.exists()


def test_a_failed_start_raises_with_its_cause():
    with pytest.raises(batchstore.LocalClusterError, match="unknown_code"):
        batchstore.LocalCluster(code="unknown_code")


def test_copied_handle_never_reaches_a_new_table_of_its_name(client, create_table):
    table = create_table()
    client.drop_table(table.name)
    client.create_table(table.name, table.row_count, table.dim)
    with pytest.raises(batchstore.NotFoundError, match="another table"):
        pickle.loads(pickle.dumps(table)).get(0)
    process = multiprocessing.get_context("fork").Process(
        target=pytest.raises, args=(batchstore.NotFoundError, table.get, 0)
    )
    process.start()
    process.join()
    assert process.exitcode == 0


def test_transfers_report_progress(client, create_table, tmp_path, capsys, monkeypatch):
    table, path, reports = create_table(rows=5000), tmp_path / "rows.npy", []
    table.export(path)
    monkeypatch.setattr("batchstore._progress._PRINT_INTERVAL_SECONDS", 0)
    table.export(path, progress=False)
    client.import_table(f"{table.name}-copy", path, progress=lambda *counts: reports.append(counts))
    assert reports[-1] == (5000, 5000)
    assert not capsys.readouterr().err
    table.export(path)
    assert f"exporting '{table.name}': 5,000 of 5,000 rows (100%)" in capsys.readouterr().err
