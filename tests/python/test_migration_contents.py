"""Each kind of table, handle and backup across migrations."""

import signal
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import batchstore
import numpy as np
import pytest
from support.local_cluster import EXECUTABLE, TOLERANT_TIMING, run_batchstore, wait_until
from support.table_commands import drop_all_tables
from test_migration import repeat_calls

POOLS = ("training", "default")


@pytest.fixture(scope="module")
def local_cluster() -> Iterator[batchstore.LocalCluster]:
    pools = {"training": (4, "replica3", 0)}
    with batchstore.LocalCluster(
        14, code="simplex7", read_budget=0, pools=pools, arguments=TOLERANT_TIMING
    ) as cluster:
        yield cluster


@pytest.fixture(autouse=True)
def drop_tables(client) -> Iterator[None]:
    yield
    drop_all_tables(client)


def check_migrations_keep_rows(table: batchstore.Table, ids: np.ndarray) -> None:
    before = table.get_versioned(ids)
    for pool in POOLS:
        table.migrate(pool, progress=False)
        after = table.get_versioned(ids)
        np.testing.assert_array_equal(after.rows, before.rows)
        np.testing.assert_array_equal(after.versions, before.versions)


@pytest.mark.parametrize(("imported_count", "row_count"), [(1, 1), (1, 5000), (1001, 1002), (3000, 100_000)])
def test_an_imported_table_that_has_grown(client, tmp_path, imported_count, row_count) -> None:
    np.save(tmp_path / "rows.npy", np.arange(1, 3 * imported_count + 1, dtype=np.float32).reshape(-1, 3))
    table = client.import_table("rows", tmp_path / "rows.npy")
    table.resize(row_count)
    table.put([0, row_count - 1], np.full((2, 3), -1, np.float32))
    check_migrations_keep_rows(table, np.arange(row_count))
    table.resize(2 * row_count)
    table.add([2 * row_count - 1], np.ones((1, 3), np.float32))
    check_migrations_keep_rows(table, np.arange(2 * row_count))


@pytest.mark.parametrize(("dtype", "dimension"), [("float16", 3), ("float32", 16384), ("uint8", 5)])
def test_row_widths(client, dtype, dimension) -> None:
    table = client.create_table("rows", 50, dimension, dtype)
    table.put(np.arange(0, 50, 3), np.ones((17, dimension), dtype))
    check_migrations_keep_rows(table, np.arange(50))


def test_a_sparse_table_keeps_its_initializer(client, tmp_path) -> None:
    table = client.create_table("rows", 2**36, 8, unwritten_rows="random", initial_seed=7)
    ids = np.unique(np.random.default_rng(1).integers(0, 2**36 - 1, 300))
    table.add(ids, np.ones((len(ids), 8), np.float32))
    check_migrations_keep_rows(table, np.concatenate([ids, ids + 1]))
    initial_rows = table.get(ids + 1)
    table.add(ids + 1, np.ones((len(ids), 8), np.float32))
    np.testing.assert_array_equal(table.get(ids + 1), initial_rows + 1)


def test_unwritten_rows_stay_errors(client) -> None:
    table = client.create_table("rows", 1000, 4, unwritten_rows="error")
    table.migrate("training")  # It has no written row.
    table.put([5], np.ones((1, 4), np.float32))
    table.migrate("default")
    for row in (4, 6, 999):
        with pytest.raises(batchstore.UnwrittenRowError):
            table.get([row])
    assert table.get([5]).all()


def test_the_state_of_an_unwritten_row_moves(client) -> None:
    table = client.create_table("rows", 1000, 4)
    state = table.open_optimizer_state("adagrad")
    state.put([7], np.ones((1, 4), np.float32))
    check_migrations_keep_rows(table, np.arange(1000))
    assert state.get([7]).all()


def test_a_compare_and_set_counter_loses_no_increment(client, local_cluster) -> None:
    table = client.create_table("rows", 100, 1)
    successes = []
    with local_cluster.connect(timeout=120) as cached_client:
        handle = cached_client.open_table("rows")

        def increment_row() -> None:
            current = handle.get_versioned([3])
            try:
                handle.compare_and_set(3, int(current.versions[0]), current.rows[0] + 1)
                successes.append(int(current.versions[0]))
            except batchstore.VersionMismatchError:
                pass

        with repeat_calls(increment_row, increment_row, increment_row):
            for pool in POOLS * 2:
                table.migrate(pool, progress=False)
    assert table.get([3])[0, 0] == len(successes) == len(set(successes))


def test_an_idle_client_with_cached_rows_follows_two_migrations(client, local_cluster) -> None:
    ids, ones = np.arange(100), np.ones((100, 4), np.float32)
    table = client.create_table("rows", 100, 4)
    table.put(ids, ones)
    with local_cluster.connect(timeout=120) as idle_client:
        reader, writer = (idle_client.open_table("rows") for _ in range(2))
        for _ in range(3):
            reader.get(ids)
        for pool in POOLS:
            table.migrate(pool, progress=False)
            table.add(ids, ones)
        np.testing.assert_array_equal(reader.get(ids), 3 * ones)
        writer.add(ids, ones)
        np.testing.assert_array_equal(reader.get(ids), 4 * ones)


def test_backups_after_a_restore_and_migrations(client, local_cluster, tmp_path) -> None:
    all_ids, ones = np.arange(2000), np.ones((100, 4), np.float32)
    table = client.create_table("rows", len(all_ids), 4)
    table.put(all_ids[:700:7], ones)
    table.create_snapshot("before")
    table.put(all_ids[1:701:7], 2 * ones)
    table.restore_snapshot("before")
    client.drop_table("before")
    check_migrations_keep_rows(table, all_ids)
    full = table.create_snapshot("full")
    full.export(tmp_path / "full.safetensors", written_only=True)
    table.add(all_ids[500:600], ones)
    table.create_snapshot("next").export(tmp_path / "next.safetensors", written_only=True, since="full")
    files = (tmp_path / "full.safetensors", tmp_path / "next.safetensors")
    run_batchstore("import", "--cluster", local_cluster.cluster_file, "copy", *files)
    expected, actual = table.get_versioned(all_ids), client.open_table("copy").get_versioned(all_ids)
    np.testing.assert_array_equal(actual.rows, expected.rows)
    np.testing.assert_array_equal(actual.written, expected.written)
    client.drop_table("next")
    table.restore_snapshot("full")
    np.testing.assert_array_equal(np.flatnonzero(table.get_versioned(all_ids).written), all_ids[:700:7])


def test_the_import_of_a_backup_follows_its_staging_tables(client, local_cluster, tmp_path) -> None:
    ids, ones = np.arange(0, 120_000, 3), np.ones((40_000, 4), np.float32)
    table = client.create_table("rows", 120_000, 4)
    table.put(ids, ones)
    table.open_optimizer_state("adagrad").put(ids, 2 * ones)
    table.export(tmp_path / "backup.safetensors", written_only=True, progress=False)

    def list_staging_tables() -> list[batchstore.Table]:
        return [client.open_table(info.name) for info in client.list_tables() if info.name != "rows"]

    command = (EXECUTABLE, "import", "--cluster", local_cluster.cluster_file, "copy", "backup.safetensors")
    with subprocess.Popen(command, cwd=tmp_path) as process:
        wait_until(lambda: any(table.get([0]).any() for table in list_staging_tables()), "it has started")
        process.send_signal(signal.SIGSTOP)
        try:
            for staging_table in list_staging_tables():
                staging_table.migrate("training", progress=False)
        finally:
            process.send_signal(signal.SIGCONT)
    assert process.returncode == 0
    copy = client.open_table("copy")
    np.testing.assert_array_equal(copy.get(ids), ones)
    np.testing.assert_array_equal(copy.open_optimizer_state("adagrad").get(ids), 2 * ones)


@pytest.mark.parametrize(("uses_snapshot", "first_part"), [(True, 0), (True, 1), (False, 0)])
def test_the_parts_of_an_export_overlap_migrations(
    client, local_cluster, tmp_path, uses_snapshot, first_part
) -> None:
    paths = [tmp_path / f"{index}.safetensors" for index in range(2)]
    rows = np.arange(4000, dtype=np.float32).reshape(-1, 4)
    table = client.create_table("rows", *rows.shape)
    table.put(np.arange(len(rows)), rows)
    with local_cluster.connect(timeout=20) as other_client, ThreadPoolExecutor(2) as executor:
        handles = [other_client.open_table("rows") for _ in range(2)]

        def export_part(index: int) -> None:
            time.sleep(0.3 * (index != first_part))  # A switch can then lie between the parts' starts.
            options = {"written_only": True, "snapshot": uses_snapshot, "progress": False}
            handles[index].export(paths[index], part_index=index, part_count=2, **options)

        def export_rows() -> None:
            list(executor.map(export_part, range(2)))
            backup = other_client.import_table("copy", paths, replace=True, progress=False)
            np.testing.assert_array_equal(backup.get(np.arange(len(rows))), rows)

        with repeat_calls(export_rows):
            for pool in POOLS * 3:
                table.migrate(pool, progress=False)


def test_published_tables_never_mix_while_they_migrate(client, local_cluster) -> None:
    names = ("users", "items", "ads")

    def publish_version(version: int) -> None:
        for index, name in enumerate(names):
            table = client.create_table(f"{name}.new", 10, 1, pool=POOLS[(version + index) % 2])
            table.put([0], np.full((1, 1), version, np.float32))
        client.rename_tables({f"{name}.new": name for name in names}, replace=True)
        published_versions.append(version)

    published_versions: list[int] = []
    publish_version(0)
    with local_cluster.connect(timeout=120) as reader:
        followers = [reader.open_table(name, follow_name=True) for name in names]

        def read_tables() -> None:
            min_version = published_versions[-1]
            (version,) = {rows[0, 0] for rows in reader.get_many([(table, [0]) for table in followers])}
            assert version >= min_version

        with repeat_calls(read_tables, read_tables, lambda: followers[1].get([0])):
            for version in range(1, 7):
                client.open_table(names[version % 3]).migrate(POOLS[version % 2], progress=False)
                publish_version(version)
