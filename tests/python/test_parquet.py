"""Imports and exports Parquet and Arrow, on local paths and on Ceph's S3 gateway."""

import decimal
import re
import subprocess
import sys
import uuid

import batchstore
import numpy as np
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import pytest
import s3fs
from numpy.testing import assert_array_equal
from support.keyed_tables import generate_keys, make_dict, scan_to_dict
from support.s3_server import run_s3_server
from support.table_commands import make_matrix

KEYS, ROWS = generate_keys(300), make_matrix(300, 4)
LIST_TYPE = pa.list_(pa.float32())


def make_data(keys=KEYS, rows=ROWS, row_type=LIST_TYPE):
    rows = rows.tolist() if isinstance(rows, np.ndarray) else rows
    return pa.table({"label": ["a"] * len(keys), "embedding": pa.array(rows, row_type), "id": keys})


def write_parts(directory, data, **options):
    """The second of the four parts is empty."""
    directory.mkdir(exist_ok=True)
    for index, (first, end) in enumerate([(0, 100), (100, 100), (100, 250), (250, len(data))]):
        pq.write_table(data[first:end], directory / f"part-{index}.parquet", **options)
    return str(directory / "part-*.parquet")


@pytest.fixture
def import_table(client):
    return lambda paths, **options: client.import_table(uuid.uuid4().hex, paths, **options)


@pytest.fixture
def assert_refused(client, import_table):
    def check_import(paths, message, **options):
        tables = client.list_tables()
        with pytest.raises(batchstore.InvalidArgumentError, match=message):
            import_table(paths, **options)
        assert client.list_tables() == tables

    return check_import


@pytest.mark.parametrize(
    ("keys", "row_type", "options"),
    [
        (KEYS, LIST_TYPE, {}),
        (KEYS.view(np.int64), pa.list_(pa.float32(), 4), {"row_group_size": 1}),
        (pa.array(map(decimal.Decimal, KEYS.tolist()), pa.decimal128(20)), LIST_TYPE, {"flavor": "spark"}),
        (KEYS, pa.large_list(pa.float32()), {"row_group_size": 7, "compression": "zstd"}),
        (KEYS, LIST_TYPE, {"use_compliant_nested_type": False, "store_schema": False, "version": "1.0"}),
        (KEYS, pa.fixed_shape_tensor(pa.float32(), [4]), {"data_page_version": "2.0"}),
    ],
)
def test_ordinary_parquet_files_import(import_table, tmp_path, keys, row_type, options):
    pattern = write_parts(tmp_path, make_data(keys, ROWS, row_type), **options)
    table = import_table(pattern, id_column="id", row_column="embedding")
    assert scan_to_dict(table) == make_dict(KEYS, ROWS)
    assert_array_equal(table.get(KEYS), ROWS)
    assert (table.dtype, table.info.key_type) == ("float32", "uint64")


@pytest.mark.parametrize("form", ["file", "stream", "table", "reader", "dataset"])
def test_arrow_data_imports(import_table, tmp_path, form):
    keys = np.arange(-150, 150, dtype=np.int16)
    data = make_data(pa.array(keys).dictionary_encode())
    source = {"table": data, "reader": data.to_reader(64), "dataset": ds.dataset(data)}.get(
        form, tmp_path / "data.arrow"
    )
    if form in ("file", "stream"):
        with getattr(pa.ipc, f"new_{form}")(
            source, data.schema, options=pa.ipc.IpcWriteOptions(compression="lz4")
        ) as writer:
            writer.write_table(data, 64)
    assert scan_to_dict(import_table(source)) == make_dict(keys, ROWS)


def test_a_directory_imports_without_the_markers_of_spark(import_table, tmp_path):
    data = make_data().rename_columns(["label", "vector", "item.id"])
    write_parts(directory := tmp_path / "day=[1]", data)
    write_parts(tmp_path / "_temporary", data)
    for name in ("_SUCCESS", ".part-0.parquet.crc"):
        (directory / name).touch()
    for path in (tmp_path, directory):
        table = import_table(path, id_column="item.id", row_column="vector")
        assert scan_to_dict(table) == make_dict(KEYS, ROWS)


@pytest.mark.parametrize("scheme", ["", "file://"])
@pytest.mark.parametrize("pattern", ["", "/", "/*", "/day=*", "/**/*.parquet", "/**"])
def test_a_partitioned_directory_imports_only_its_committed_parts(import_table, tmp_path, scheme, pattern):
    directory = tmp_path / "_output"
    pq.write_to_dataset(make_data().append_column("day", [np.arange(300) % 3]), directory, ["day"])
    write_parts(directory / "_temporary", make_data(generate_keys(300, 1)))
    (directory / "_SUCCESS").touch()
    assert scan_to_dict(import_table(f"{scheme}{directory}{pattern}")) == make_dict(KEYS, ROWS)


def test_a_glob_that_names_hidden_files_imports_them(import_table, tmp_path):
    write_parts(tmp_path / "_staging", make_data())
    assert scan_to_dict(import_table(tmp_path / "_s*/*.parquet")) == make_dict(KEYS, ROWS)


def test_a_directory_includes_its_symbolic_links(import_table, assert_refused, tmp_path):
    (directory := tmp_path / "table").mkdir()
    pq.write_table(make_data()[:10], directory / "first.parquet")
    write_parts(tmp_path / "other", make_data()[10:])
    (directory / "day=1").symlink_to(tmp_path / "other")
    assert scan_to_dict(import_table(directory, id_column="id")) == make_dict(KEYS, ROWS)
    (directory / "last.parquet").symlink_to(tmp_path / "missing")
    assert_refused(directory, "last.parquet: FileNotFoundError", id_column="id")


def test_the_types_of_an_empty_part_are_ignored(import_table, tmp_path):
    pattern = write_parts(tmp_path, make_data())
    # pandas has no value from which to infer them.
    pq.write_table(make_data(pa.array([], pa.float64()), [], pa.null()), tmp_path / "part-.parquet")
    assert scan_to_dict(import_table(pattern)) == make_dict(KEYS, ROWS)


def test_an_import_takes_the_options_of_a_new_table(import_table, create_table, client):
    options = {"unwritten_rows": "random", "initial_seed": 5, "initial_scale": 0.5}
    table = import_table(make_data(row_type=pa.list_(pa.float64())), dtype="float16", rows=5000, **options)
    assert_array_equal(table.get(KEYS), ROWS.astype(np.float16))
    new_keys = generate_keys(4700, 1)
    initial_rows = create_table(dtype="float16", key_type="uint64", **options).get(new_keys)
    table.add(new_keys, np.zeros((4700, 4)))
    assert_array_equal(table.get(new_keys), initial_rows)
    assert client.import_table(table.name, make_data()[:9], replace=True).count_rows() == 9


@pytest.mark.parametrize(
    ("column", "value", "message"),
    [
        (
            "id",
            2**64 - 1,
            r"id 18446744073709551615 \(as int64, -1\) repeats that of \S+part-0.parquet, row 6$",
        ),
        ("id", None, "'id' is null"),
        ("embedding", None, "'embedding' is null"),
        ("embedding", [1, 2, None, 4], "element 2 of 'embedding' is null"),
        ("embedding", [1, 2, 3], "'embedding' has 3 elements; expected 4"),
        ("embedding", [], "'embedding' has 0 elements; expected 4"),
        ("embedding", [1, 2, 3, 1e9], "'embedding' contains a finite value that overflows float16"),
    ],
)
def test_an_invalid_row_is_named_with_its_file(assert_refused, tmp_path, column, value, message):
    columns = {"id": KEYS.tolist(), "embedding": ROWS.tolist()}
    columns[column][217] = value
    data = make_data(pa.array(columns["id"], pa.uint64()), columns["embedding"])
    pattern = write_parts(tmp_path, data, row_group_size=50)
    assert_refused(pattern, re.escape(f"{tmp_path}/part-2.parquet, row 117: ") + message, dtype="float16")


def test_invalid_files_and_columns_are_refused(assert_refused, tmp_path):
    pattern, path = write_parts(tmp_path, make_data()), tmp_path / "part-2.parquet"
    assert_refused(pattern, r"0 columns named 'key'.*\['label', 'embedding', 'id'\]", id_column="key")
    assert_refused(pattern, "'label' has type string; expected integers", id_column="label")
    assert_refused(pattern, "'label' has type string; expected lists of numbers", row_column="label")
    assert_refused(pattern, "take no tensor, shape, part", part_count=2)
    assert_refused([pattern, path], "part-2.parquet, row .* repeats that of")
    assert_refused(tmp_path / "part-1.parquet", "no rows")
    assert_refused([pattern, tmp_path / "other-*.parquet"], r"other-\*.parquet: no such file")
    assert_refused(make_data(KEYS.astype(float)), "'id' has type double")
    assert_refused(make_data([decimal.Decimal(2**64)], ROWS[:1]), "row 0: id .* does not fit in 64 bits")
    assert_refused(make_data([1], [[1, 2]], pa.list_(pa.int16())), "int16 elements, which no table stores")
    pq.write_table(make_data(row_type=pa.list_(pa.float64()))[100:250], path)
    assert_refused(pattern, "part-2.parquet has float64 elements, but .*part-0.parquet has float32")
    pq.write_table(make_data(rows=ROWS[:, :3], row_type=pa.list_(pa.float32(), 3))[100:250], path)
    assert_refused(pattern, "part-2.parquet, row 0: 'embedding' has 3 elements; expected 4")
    path.write_bytes(path.read_bytes()[:-9])
    assert_refused(pattern, "part-2.parquet: .*footer")
    path.write_text("id,embedding\n")
    assert_refused(pattern, "part-2.parquet: expected a Parquet or Arrow IPC file")


@pytest.mark.parametrize("suffix", [".parquet", ".arrow"])
@pytest.mark.parametrize("dtype", ["float32", "float16", "bfloat16", "int8"])
def test_an_export_imports_as_an_equal_table(import_table, client, tmp_path, suffix, dtype):
    rows = ROWS.astype(np.int8)
    table, path = (
        import_table(make_data(KEYS, rows, pa.list_(pa.int8())), dtype=dtype),
        tmp_path / f"a{suffix}",
    )
    tables = client.list_tables()
    table.export(path, id_column="key", row_column="row")
    assert client.list_tables() == tables
    data = pq.read_table(path) if suffix == ".parquet" else pa.ipc.open_file(path).read_all()
    assert make_dict(data["key"], data["row"].to_pylist()) == make_dict(KEYS, rows)
    copy = import_table(path, id_column="key", row_column="row", dtype=dtype if dtype == "bfloat16" else None)
    assert (copy.dtype, copy.get(KEYS).tolist()) == (dtype, rows.tolist())


def test_a_dense_table_exports_its_row_ids(create_table, tmp_path):
    (table := create_table(20_000, unwritten_rows="random")).export(path := tmp_path / "a.parquet")
    data = pq.read_table(path)
    assert_array_equal(data["id"], np.arange(20_000))
    assert_array_equal(data["embedding"].to_pylist(), table.get(np.arange(20_000)))


def test_a_corrupt_page_of_an_export_is_detected(import_table, assert_refused, tmp_path):
    import_table(make_data()).export(path := tmp_path / "a.parquet")
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)
    assert_refused(path, "a.parquet: .*checksum")


def test_an_export_has_the_rows_of_one_instant(import_table, tmp_path):
    keys, rows = generate_keys(1500), make_matrix(1500, 8192)
    table = import_table(
        pa.table({"id": keys, "embedding": pa.FixedSizeListArray.from_arrays(rows.ravel(), 8192)})
    )
    table.export(path := tmp_path / "a.parquet", progress=lambda *_: table.delete(keys))
    assert pq.ParquetFile(path).num_row_groups > 1
    assert sorted(pq.read_table(path, columns=["id"])["id"].to_pylist()) == sorted(keys.tolist())


def test_invalid_exports_are_refused(import_table, tmp_path):
    table, path = import_table(make_data()), tmp_path / "a.parquet"
    for source, options, message in (
        (table, {"row_column": "id"}, "are both 'id'"),
        (table, {"written_only": True}, "need a .safetensors file"),
        (table.open_optimizer_state("adam"), {}, "part of that table's backup"),
    ):
        with pytest.raises(batchstore.InvalidArgumentError, match=message):
            source.export(path, **options)
    assert not list(tmp_path.iterdir())


def interrupt_transfer(*_):
    raise KeyboardInterrupt


def test_a_failed_export_leaves_the_old_file(import_table, tmp_path):
    (path := tmp_path / "a.parquet").write_text("old")
    with pytest.raises(KeyboardInterrupt):
        import_table(make_data()).export(path, progress=interrupt_transfer)
    assert [each.read_text() for each in tmp_path.iterdir()] == ["old"]


SPOOL_SCRIPT = """
import sys, pyarrow, batchstore._arrow_import as module
with module.spool_inputs([sys.argv[1]], None, None, None, None) as spool:
    print(spool.rows_path.stat().st_size, pyarrow.default_memory_pool().max_memory())
"""


def test_memory_does_not_grow_with_the_row_group(tmp_path):
    elements = np.random.default_rng(0).random(1 << 26, np.float32)
    rows = pa.FixedSizeListArray.from_arrays(elements, 256)
    pq.write_table(
        pa.table({"id": np.arange(len(rows)), "embedding": rows}),
        path := tmp_path / "a.parquet",
        row_group_size=len(rows),
        use_dictionary=False,
    )
    copied_bytes, peak_bytes = map(
        int, subprocess.check_output([sys.executable, "-c", SPOOL_SCRIPT, path]).split()
    )
    path.unlink()
    assert copied_bytes == elements.nbytes
    assert peak_bytes < elements.nbytes / 4


@pytest.fixture(scope="module")
def storage_options(tmp_path_factory):
    with run_s3_server(tmp_path_factory.mktemp("s3")) as options:
        yield options


@pytest.fixture
def bucket(storage_options):
    s3fs.S3FileSystem(**storage_options).mkdir(name := uuid.uuid4().hex)
    return f"s3://{name}"


def test_parts_import_from_s3(import_table, assert_refused, storage_options, bucket, tmp_path):
    write_parts(tmp_path, make_data(), row_group_size=40)
    (tmp_path / "_SUCCESS").touch()
    file_system = s3fs.S3FileSystem(**storage_options)
    file_system.put(f"{tmp_path}/", f"{bucket}/ads/", recursive=True)
    options = {"id_column": "id", "storage_options": storage_options}
    for path in (f"{bucket}/ads/part-*.parquet", f"{bucket}/ads", f"{bucket}/ads/"):
        assert scan_to_dict(import_table(path, **options)) == make_dict(KEYS, ROWS)
    file_system.copy(f"{bucket}/ads/part-3.parquet", f"{bucket}/ads/part-4.parquet")
    assert_refused(f"{bucket}/ads", f"{bucket}/ads/part-4.parquet, row .* repeats that of", **options)
    assert_refused(f"{bucket}/missing.parquet", "missing.parquet: no such file", **options)
    wrong_options = storage_options | {"secret": "wrong"}
    assert_refused(f"{bucket}/ads/*.parquet", "PermissionError", storage_options=wrong_options)
    assert_refused(f"{bucket}/a.npy", "only Parquet and Arrow files may be remote")


@pytest.mark.parametrize(("dimension", "suffix"), [(4, ".arrow"), (16000, ".parquet")])
def test_an_export_to_s3_is_atomic(create_table, import_table, storage_options, bucket, dimension, suffix):
    """The large table takes a multipart upload."""
    keys, rows, url = generate_keys(1200), make_matrix(1200, dimension), f"{bucket}/ads{suffix}"
    (table := create_table(1200, dimension, key_type="uint64")).put(keys, rows)
    table.export(url, storage_options=storage_options)
    table.delete(keys[0])

    def interrupt_at_end(row_count, _):
        if row_count == 1199:
            interrupt_transfer()

    with pytest.raises(KeyboardInterrupt):
        table.export(url, storage_options=storage_options, progress=interrupt_at_end)
    assert not s3fs.S3FileSystem(**storage_options).list_multipart_uploads(bucket.removeprefix("s3://"))
    assert_array_equal(import_table(url, storage_options=storage_options).get(keys), rows)
