"""The commands on keyed tables, and their full and incremental backups."""

import json
import time
import uuid

import batchstore
import numpy as np
import pytest
import safetensors.numpy
from numpy.testing import assert_array_equal
from support.keyed_tables import generate_keys, make_dict, scan_to_dict
from support.local_cluster import get_error, run_batchstore
from support.table_commands import Commands, make_matrix, save_array

KEYS, ROWS = generate_keys(600), make_matrix(600, 4)


@pytest.fixture
def client(shared_cluster):
    with batchstore.connect(shared_cluster.cluster_file, timeout=120) as client:
        yield client


@pytest.fixture
def commands(shared_cluster, tmp_path):
    return Commands(shared_cluster, uuid.uuid4().hex, tmp_path)


@pytest.fixture
def table(client):
    options = {"key_type": "uint64", "unwritten_rows": "random", "initial_seed": 4}
    (table := client.create_table(uuid.uuid4().hex, 1000, 4, **options)).put(KEYS, ROWS)
    return table


def take_step(table, kind, keys):
    step = batchstore.OptimizerStep(kind, learning_rate=0.5, step_number=1)
    gradient = batchstore.Gradient(table, keys, ROWS[: len(keys)], step, table.open_optimizer_state(kind))
    table.client.write_many([gradient])


def test_the_table_commands_manage_keys(commands, client, tmp_path):
    run_batchstore("table", "create", *commands.target, "--rows", 600, "--dim", 4, "--key-type", "uint64")
    description = json.loads(run_batchstore("table", "describe", *commands.target, "--json").stdout)
    assert {"rows": 600, "dim": 4, "dtype": "float32", "key_type": "uint64"}.items() <= description.items()
    assert f"{commands.table}  (keyed)" in run_batchstore("table", "list", *commands.connection).stdout
    (table := client.open_table(commands.table)).put(KEYS, ROWS)
    run_batchstore(
        "table", "delete-rows", *commands.target, "--keys", save_array(tmp_path / "k.npy", KEYS[:500])
    )
    assert scan_to_dict(table) == make_dict(KEYS[500:], ROWS[500:])
    for max_age, deleted_count in ((3600, 0), (0, 100)):
        assert run_batchstore("table", "count", *commands.target).stdout == "100\n"
        output = run_batchstore("table", "delete-stale-rows", *commands.target, "--max-age", max_age).stdout
        assert f"Deleted {deleted_count} rows" in output
    assert table.count_rows() == 0


def test_a_matrix_imports_and_exports_with_a_file_of_keys(commands, client, tmp_path):
    rows_path, keys_path = save_array(tmp_path / "rows.npy", ROWS), tmp_path / "keys.npy"
    for keys, message in (
        (KEYS[:-1], "599 keys, but there are 600 rows"),
        (KEYS[[*range(599), 9]], "9 and 599"),
    ):
        assert message in get_error(
            "import", *commands.target, rows_path, "--keys", save_array(keys_path, keys)
        )
        assert not commands.is_listed()
    commands.import_files(
        rows_path, "--keys", save_array(keys_path, KEYS), "--rows", 5000, "--unwritten-rows", "error"
    )
    table = client.open_table(commands.table)
    assert (table.row_count, table.info.unwritten_rows) == (5000, "error")
    assert_array_equal(
        commands.export_array("--ids", save_array(keys_path, KEYS.view(np.int64)[::-1])), ROWS[::-1]
    )
    assert "would lose its keys" in get_error("export", *commands.target, tmp_path / "all.npy")
    assert "one part" in get_error(
        "export", *commands.target, tmp_path / "a.safetensors", "--written-only", "--part", "0/2"
    )


def test_a_chain_of_backups_restores_keys_rows_and_states(table, commands, client, tmp_path):
    new_keys, paths, snapshots = generate_keys(200, 1), [], []

    def back_up_table():
        base_option = ("--since", snapshots[-1].name) if snapshots else ()
        snapshots.append(table.create_snapshot(uuid.uuid4().hex))
        paths.append(tmp_path / f"{len(paths)}.safetensors")
        run_batchstore(
            "export", *commands.connection, snapshots[-1].name, paths[-1], "--written-only", *base_option
        )
        commands.import_files(*reversed(paths), "--replace")
        copy, all_keys = client.open_table(commands.table), np.concatenate([KEYS, new_keys])
        assert scan_to_dict(copy) == scan_to_dict(table)
        assert_array_equal(copy.get(all_keys), table.get(all_keys))
        for kind in ("adagrad", "adam") if len(paths) > 2 else ("adagrad",):
            assert_array_equal(*(each.open_optimizer_state(kind).get(all_keys) for each in (copy, table)))
        return safetensors.numpy.load_file(paths[-1])

    take_step(table, "adagrad", KEYS[:400])
    assert len(back_up_table()["rows"]) == 600
    table.delete(KEYS[:200])
    table.put(KEYS[:50], ROWS[:50])  # These have lost their states.
    take_step(table, "adagrad", new_keys)
    tensors = back_up_table()
    assert len(tensors["rows"]) == 250
    assert set(KEYS[50:200].tolist()) <= set(tensors["deleted_keys"].view(np.uint64).ravel().tolist())
    table.resize(50_000)
    take_step(table, "adam", KEYS[100:300])
    table.delete(new_keys[:100])
    back_up_table()
    take_step(table, "adam", KEYS[500:])
    back_up_table()
    table.delete_stale_rows(0)
    assert len(back_up_table()["rows"]) == 0


def test_a_backup_keeps_the_write_times(table, client, tmp_path):
    take_step(table, "adagrad", KEYS)
    cutoff_time = time.time()
    time.sleep(2)
    table.put(KEYS[:10], ROWS[:10])
    table.export(path := tmp_path / "a.safetensors", written_only=True)
    copy = client.import_table(uuid.uuid4().hex, path)
    assert copy.delete_stale_rows(time.time() - cutoff_time) == 590


@pytest.mark.parametrize(
    "name",
    ["rows", "ids_and_checksums", "write_times", "deleted_keys", "adagrad.rows", "adagrad.ids_and_checksums"],
)
def test_a_corrupt_tensor_fails_the_import(table, commands, tmp_path, name):
    paths, base = (
        [tmp_path / "full.safetensors", tmp_path / "next.safetensors"],
        table.create_snapshot(uuid.uuid4().hex),
    )
    base.export(paths[0], written_only=True)
    table.delete(KEYS[:10])
    take_step(table, "adagrad", KEYS[10:20])
    table.export(paths[1], written_only=True, since=base.name)
    content = bytearray(paths[1].read_bytes())
    header_end = 8 + int.from_bytes(content[:8], "little")
    content[header_end + json.loads(content[8:header_end])[name]["data_offsets"][0]] ^= 1
    paths[1].write_bytes(content)
    assert "next.safetensors: the file is corrupt" in get_error("import", *commands.target, *paths)
    assert not commands.is_listed()
