"""`export --written-only`, and the import of its files into a cluster with another code."""

import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import batchstore
import numpy as np
import pytest
import safetensors.numpy
from support.local_cluster import EXECUTABLE, get_error, run_batchstore, wait_until
from support.table_commands import drop_all_tables, make_matrix

ROW_COUNT = 3001


@pytest.fixture(scope="module")
def target_cluster(start_module_cluster):
    return start_module_cluster(3, "--code", "replica3", "--read-budget", 0)


def provide_client(cluster):
    with batchstore.connect(cluster.cluster_file) as client:
        yield client
        drop_all_tables(client)


@pytest.fixture
def source(shared_cluster):
    yield from provide_client(shared_cluster)


@pytest.fixture
def target(target_cluster):
    yield from provide_client(target_cluster)


def create_table(client, written_row_count, name="items", **options):
    table = client.create_table(name, ROW_COUNT, 3, "float16", **options)
    ids = np.random.default_rng(1).permutation(ROW_COUNT)[:written_row_count]
    table.put(ids, make_matrix(written_row_count, 3))
    table.put(ids[:1], np.zeros((len(ids[:1]), 3)))
    return table


def export_parts(table, directory, part_count, **options):
    paths = [directory / f"{table.name}-{index}.safetensors" for index in range(part_count)]

    def export_part(index):
        table.export(paths[index], written_only=True, part_index=index, part_count=part_count, **options)

    with ThreadPoolExecutor(part_count) as pool:
        list(pool.map(export_part, range(part_count)))
    return paths


def assert_only_table_equals(client, expected):
    assert client.list_tables() == [replace(expected.info, name="copy")]
    rows, _, written = client.open_table("copy").get_versioned(np.arange(ROW_COUNT))
    expected_rows, _, expected_written = expected.get_versioned(np.arange(ROW_COUNT))
    np.testing.assert_array_equal(rows, expected_rows)
    np.testing.assert_array_equal(written, expected_written)


@pytest.mark.parametrize("written_row_count", [0, 1, 400, ROW_COUNT])
def test_parts_restore_an_equal_table(source, target, tmp_path, written_row_count):
    table = create_table(
        source, written_row_count, unwritten_rows="random", initial_seed=2**64 - 1, initial_scale=0.3
    )
    paths = [tmp_path / f"{index}.safetensors" for index in range(4)]
    table.create_snapshot("saved")
    for index, path in enumerate(paths):
        run_batchstore(
            "export", "--cluster", source.cluster_file, "saved", path, "--written-only", f"--part={index}/4"
        )
    assert sum(path.stat().st_size for path in tmp_path.iterdir()) == 4 * 1024 + written_row_count * (6 + 16)
    command = ("import", "--cluster", target.cluster_file, "copy", *reversed(paths))
    with ThreadPoolExecutor(3) as pool:
        list(pool.map(lambda index: run_batchstore(*command, f"--part={index}/3"), range(3)))
    assert_only_table_equals(target, table)
    assert "already exists" in get_error(*command)
    target.open_table("copy").put([5], [[1, 2, 3]])
    run_batchstore(*command, "--replace")
    assert_only_table_equals(target, table)


def test_unwritten_rows_stay_errors(source, target, tmp_path):
    table = source.create_table("items", ROW_COUNT, 2, unwritten_rows="error")
    table.put([3000, 7], [[1, 2], [3, 4]])
    (path,) = export_parts(table, tmp_path, 1)
    tensors = safetensors.numpy.load_file(path)
    assert tensors["ids_and_checksums"][:, 0].tolist() == [7, 3000]
    copy = target.import_table("copy", path)
    assert copy.get([7, 3000]).tolist() == tensors["rows"].tolist() == [[3, 4], [1, 2]]
    with pytest.raises(batchstore.UnwrittenRowError):
        copy.get_versioned([7, 8])


def test_incomplete_mixed_or_damaged_backup_creates_no_table(source, target, tmp_path):
    first, second = export_parts(create_table(source, 100, initial_seed=5), tmp_path, 2)
    _, other = export_parts(create_table(source, 100, "other", initial_seed=5), tmp_path, 2)
    command = ("import", "--cluster", target.cluster_file, "copy", first)
    assert "part 1/2 is missing" in get_error(*command)
    assert "both part 0/2" in get_error(*command, first)
    assert "different backups" in get_error(*command, other)
    assert target.list_tables() == []
    content = first.read_bytes()
    for damaged_content, cause in (
        (content[:-1], "truncated"),
        (content[:1030], "truncated"),
        (content[:1030] + bytes([content[1030] ^ 1]) + content[1031:], "is corrupt"),
        (content.replace(b'version\\":1', b'version\\":3'), "has version 3"),
        (content.replace(b"part_index", b"part_indey"), "malformed"),
    ):
        first.write_bytes(damaged_content)
        error = get_error(*command, second)
        assert first.name in error
        assert cause in error
    assert "copy" not in [info.name for info in target.list_tables()]


@pytest.mark.parametrize("drops_staging_table", [False, True])
def test_killed_import_can_be_repeated(source, target, tmp_path, drops_staging_table):
    table = create_table(source, 400)
    command = ["import", "--cluster", target.cluster_file, "copy", *export_parts(table, tmp_path, 1)]
    with subprocess.Popen([EXECUTABLE, *command, "--part=1/2"]) as process:
        wait_until(lambda: len(target.list_tables()) == 2, "the import has started")
        staging, progress = (target.open_table(info.name) for info in target.list_tables())
        wait_until(lambda: progress.get([1])[0, 1] == 200, "part 1 has stored its rows")
        process.send_signal(signal.SIGKILL)
    assert "started with 2 parts, not 1" in get_error(*command)
    if drops_staging_table:
        target.drop_table(staging.name)
        assert "1 of 2 have started" in get_error(*command, "--part=0/2", "--timeout=3")
    part_indexes = [0, 1] if drops_staging_table else [0]
    with ThreadPoolExecutor(2) as pool:
        list(pool.map(lambda index: run_batchstore(*command, f"--part={index}/2"), part_indexes))
    assert_only_table_equals(target, table)


def test_a_paused_import_overwrites_no_newer_row_or_optimizer_state(source, target, tmp_path):
    ids = np.arange(ROW_COUNT - 1)
    table = source.create_table("items", ROW_COUNT, 1)
    for section in (table, table.open_optimizer_state("adagrad")):
        section.put(ids, np.ones((len(ids), 1)))
    paths = export_parts(table, tmp_path, 1)
    with subprocess.Popen(
        [EXECUTABLE, "import", "--cluster", target.cluster_file, "copy", *paths], process_group=0
    ) as process:
        while len(infos := target.list_tables()) != 2:
            assert process.poll() is None
        staging = target.open_table(infos[0].name)
        while not staging.get(0).any():
            assert process.poll() is None
        process.send_signal(signal.SIGSTOP)
        try:
            copy = target.import_table("copy", paths)
            sections = (copy, copy.open_optimizer_state("adagrad"))
            for section in sections:
                section.put(ids, np.full((len(ids), 1), 9))
        finally:
            process.send_signal(signal.SIGCONT)
    assert process.returncode == 0
    assert all((section.get(ids) == 9).all() for section in sections)
    assert [info.name for info in target.list_tables()] == ["copy"]


def test_backup_options_are_checked(source, tmp_path):
    table = create_table(source, 1)
    for name, options, cause in (
        ("a.npy", {"written_only": True}, "named .safetensors"),
        ("a.safetensors", {"part_count": 2}, "written"),
        ("a.safetensors", {"written_only": True, "part_index": 1}, "1/1"),
    ):
        with pytest.raises(batchstore.InvalidArgumentError, match=cause):
            table.export(tmp_path / name, **options)
    assert not list(tmp_path.iterdir())


def assert_tables_equal(table, expected):
    ids = np.arange(expected.row_count)
    assert table.row_count == expected.row_count
    rows, expected_rows = table.get_versioned(ids), expected.get_versioned(ids)
    np.testing.assert_array_equal(rows.rows, expected_rows.rows)
    np.testing.assert_array_equal(rows.written, expected_rows.written)


def put_random_rows(table, ids):
    table.put(ids, np.random.default_rng().random((len(ids), table.dim)))


def list_exported_ids(paths, prefix=""):
    keys = [safetensors.numpy.load_file(path)[f"{prefix}ids_and_checksums"] for path in paths]
    return np.concatenate(keys)[:, 0].tolist()


@pytest.mark.parametrize(("written_row_count", "added_row_count"), [(200, 50), (ROW_COUNT, 0)])
def test_incremental_backups_restore_rows_and_optimizer_states(
    source, target, tmp_path, written_row_count, added_row_count
):
    table = create_table(source, written_row_count, unwritten_rows="random")
    for kind in ("adam", "row_wise_adagrad"):
        put_random_rows(table.open_optimizer_state(kind), [1, 2, 2000])
    full = export_parts(table.create_snapshot("first"), tmp_path, 2)

    table.resize(ROW_COUNT + added_row_count)
    put_random_rows(table, [0, 7, table.row_count - 1])
    put_random_rows(table.open_optimizer_state("adam"), [2, 1500])
    put_random_rows(table.open_optimizer_state("adagrad"), [9])
    second = export_parts(table.create_snapshot("second"), tmp_path, 3, since="first")
    assert list_exported_ids(second) == [0, 2, 7, 9, 1500, table.row_count - 1]
    assert list_exported_ids(second, "adam.") == [2, 1500]

    put_random_rows(table, [11])
    table.restore_snapshot("second")
    put_random_rows(table, [7, 8])
    third = export_parts(table, tmp_path, 2, since="second")
    assert list_exported_ids(third) == [7, 8]

    command = ("import", "--cluster", target.cluster_file, "copy")
    for paths in (second, full + third):
        assert "base is missing" in get_error(*command, *paths)
    assert_tables_equal(target.import_table("copy", full), source.open_table("first"))
    command = (*command, *third, *full, *second, "--replace")
    with ThreadPoolExecutor(2) as pool:
        list(pool.map(lambda index: run_batchstore(*command, f"--part={index}/2"), range(2)))
    copy = target.open_table("copy")
    assert target.list_tables() == [replace(table.info, name="copy")]
    assert_tables_equal(copy, table)
    for kind in ("adam", "adagrad", "row_wise_adagrad"):
        assert_tables_equal(copy.open_optimizer_state(kind), table.open_optimizer_state(kind))


def test_corrupt_id_in_an_incremental_backup_hides_no_change(source, target, tmp_path):
    table = source.create_table("items", 8, 2)
    put_random_rows(table, range(8))
    full = export_parts(table.create_snapshot("first"), tmp_path, 1)
    put_random_rows(table, [5])
    (path,) = export_parts(table, tmp_path, 1, since="first")
    content = bytearray(path.read_bytes())
    content[-15] = 1  # The id becomes 261, which no lookup finds.
    path.write_bytes(content)
    with pytest.raises(batchstore.InvalidArgumentError, match="is corrupt"):
        target.import_table("copy", [*full, path])


def test_base_must_be_an_older_snapshot_of_the_table(source, tmp_path):
    table = create_table(source, 1)
    create_table(source, 1, "other").create_snapshot("unrelated")
    older = table.create_snapshot("older")
    table.create_snapshot("newer")
    for name in ("items", "unrelated", "older", "newer"):
        with pytest.raises(batchstore.InvalidArgumentError, match="not an older snapshot"):
            export_parts(older, tmp_path, 1, since=name)
    with pytest.raises(batchstore.NotFoundError):
        export_parts(older, tmp_path, 1, since="missing")


def test_a_backup_reads_only_the_written_or_changed_rows(shared_cluster, source, target, tmp_path):
    def count_served_symbols():
        return sum(node["symbols_served"] for node in shared_cluster.list_nodes())

    table = source.create_table("items", 2**32, 3, "float16")
    ids = np.unique(np.random.default_rng(2).integers(2**32, size=1000))
    rows = make_matrix(len(ids), 3).astype("float16")
    table.put(ids, rows)
    old = table.create_snapshot("old")
    table.resize(2**33)
    table.put([*ids[:9], 2**33 - 1], np.ones((10, 3)))
    rows[:9] = 1
    new = table.create_snapshot("new")
    first_count = count_served_symbols()
    paths = export_parts(old, tmp_path, 2)
    second_count = count_served_symbols()
    paths += export_parts(new, tmp_path, 1, since="old")
    assert second_count - first_count < 10_000
    assert count_served_symbols() - second_count < 500
    copy = target.import_table("items", paths, progress=False)
    np.testing.assert_array_equal(copy.get([*ids, 2**33 - 1]), [*rows, [1, 1, 1]])
