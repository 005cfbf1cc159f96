"""Ids, dtypes, output buffers and versions."""

import subprocess
import sys
import tracemalloc

import batchstore
import ml_dtypes
import numpy as np
import pytest
from numpy.testing import assert_array_equal

ROWS = np.arange(400, dtype=np.float32).reshape(100, 4)


@pytest.fixture
def table(create_table):
    table = create_table()
    table.put(range(100), ROWS)
    return table


def test_ids_in_every_form(table):
    grid = np.arange(24).reshape(2, 3, 4)
    unaligned = np.frombuffer(b"\0" + np.array([5, 6]).tobytes(), np.int64, offset=1)
    integer_arrays = [np.array([9, 1, 9], dtype) for dtype in ("i1", "u1", "i4", "u4", "u8", ">i8")]
    sequences = [[7, 3, 7], (1, 2), range(5), [[1, 2], [3, 4]], [np.int32(4), 2], [], [[]]]
    for ids in [*sequences, 7, np.int64(7), grid, grid.T, grid[::-1, :, ::2], unaligned, *integer_arrays]:
        expected = ROWS[np.asarray(ids, np.int64)]
        assert_array_equal(table.get(ids), expected, strict=True)
        assert_array_equal(table.prefetch(ids).result(), expected, strict=True)


def test_a_million_ids(table):
    ids = np.random.default_rng(1).integers(100, size=10**6)
    assert_array_equal(table.get(ids), ROWS[ids])


@pytest.mark.parametrize(
    ("ids", "message"),
    [
        ([1.0], "dtype float64"),
        (np.array([True]), "dtype bool"),
        ([2, True], "contains a bool"),
        ([[2], [np.True_]], "contains a bool"),
        ([-1], "id -1 at index 0"),
        ([0, 100], "id 100 at index 1"),
        ([2**32 + 1], "id 4294967297"),
        (np.array([2**64 - 1], np.uint64), "18446744073709551615"),
        ([2**64 + 1], "fit in int64"),
        (["1"], "expected integers"),
        (None, "expected integers"),
        ([[1], [1, 2]], "rectangular"),
    ],
)
def test_invalid_ids_are_refused(table, ids, message):
    with pytest.raises(batchstore.InvalidArgumentError, match=message):
        table.get(ids)


@pytest.mark.parametrize("dtype", [np.float32, np.float16, ml_dtypes.bfloat16, np.float64])
def test_put_and_add(create_table, dtype):
    table = create_table(dtype=dtype)
    table.put([1, 2, 1], np.array([[9] * 4, [2] * 4, [1] * 4], dtype))
    table.add([2, 2, 3], np.full((3, 4), 0.5))
    table.put([], [])
    assert_array_equal(table.get([1, 2, 3]), np.array([[1] * 4, [3] * 4, [0.5] * 4], dtype), strict=True)


def test_rows_in_any_layout_are_stored_by_value(create_table):
    table = create_table()
    for rows in (np.asfortranarray(ROWS[:2]), ROWS[::50], ROWS[4:6].astype(">f4"), [[1, 2, 3, 4]] * 2):
        table.put([0, 1], rows)
        assert_array_equal(table.get([0, 1]), rows)


@pytest.mark.parametrize(
    ("dtype", "rows", "message"),
    [
        ("float32", np.ones((4, 2)), r"shape \(4, 2\); expected \(2, 4\)"),
        ("float32", np.ones(4), "shape"),
        ("float32", np.ones((2, 4), complex), "complex128"),
        ("float32", np.ones((2, 4), bool), "bool"),
        ("float16", np.full((2, 4), 1e6), "overflows float16"),
        ("bfloat16", np.ones((2, 4), np.uint16), "uint16"),
        ("int32", np.full((2, 4), 1.5), "expected integers"),
        ("uint8", np.full((2, 4), 256), "256"),
    ],
)
def test_invalid_rows_change_nothing(create_table, dtype, rows, message):
    table = create_table(dtype=dtype)
    with pytest.raises(batchstore.InvalidArgumentError, match=message):
        table.put([0, 1], rows)
    assert not table.get_versioned([0, 1]).written.any()


def test_out_is_filled_in_place(table):
    out = np.zeros((6, 4), np.float32)
    assert table.get([[1, 2, 3], [4, 5, 6]], out=out) is out
    assert_array_equal(out, ROWS[1:7])
    assert table.prefetch(range(6), out=out).result() is out
    assert_array_equal(out, ROWS[:6])


def test_invalid_out_is_refused(table):
    read_only = np.frombuffer(bytes(32), np.float32).reshape(2, 4)
    strided = np.zeros((4, 4), np.float32)[::2]
    for out in (np.zeros((2, 4)), np.zeros((3, 4), np.float32), strided, read_only, [[0] * 4] * 2):
        with pytest.raises(batchstore.InvalidArgumentError, match=r"^out "):
            table.get([1, 2], out=out)
    out = np.zeros((2, 4), np.float32)
    with pytest.raises(batchstore.InvalidArgumentError, match="overlaps"):
        table.get(out[0].view(np.int64), out=out)


def test_rows_are_not_copied(create_table):
    table = create_table(rows=256, dim=1024)
    ids, rows = np.arange(256), np.ones((256, 1024), np.float32)
    tracemalloc.start()
    try:
        table.put(ids, rows)
        table.get(ids, out=rows)
        assert tracemalloc.get_traced_memory()[1] < rows.nbytes / 2
        table.get(ids)
        assert rows.nbytes <= tracemalloc.get_traced_memory()[1] < 1.5 * rows.nbytes
    finally:
        tracemalloc.stop()


def test_versions_and_compare_and_set(create_table):
    table = create_table()
    (version,) = table.put([1], np.zeros((1, 4)))
    result = table.get_versioned([1, 2])
    assert result.versions.tolist() == [version, 0]
    assert result.written.tolist() == [True, False]
    assert table.compare_and_set(1, version, [1, 2, 3, 4]) > version
    with pytest.raises(batchstore.VersionMismatchError):
        table.compare_and_set(1, version, [5, 6, 7, 8])
    assert_array_equal(table.get(1), [1, 2, 3, 4])


def test_unwritten_rows(create_table):
    assert not create_table().get([5]).any()
    first, same, other = (
        create_table(unwritten_rows="random", initial_seed=seed, initial_scale=0.5).get(range(100))
        for seed in (1, 1, 2)
    )
    assert_array_equal(first, same)
    assert (first != other).any()
    assert 0.4 < np.abs(first).max() <= 0.5
    strict = create_table(unwritten_rows="error")
    with pytest.raises(batchstore.UnwrittenRowError):
        strict.get([5])
    with pytest.raises(batchstore.UnwrittenRowError) as error:
        strict.add([5], np.ones((1, 4)))
    assert error.value.versions.tolist() == [0]


def test_optional_dependencies_are_named(create_table, local_cluster):
    script = f"""
import sys
sys.modules["ml_dtypes"] = sys.modules["torch"] = None
import batchstore, pytest
table = batchstore.connect(sys.argv[1]).open_table({create_table(dtype="bfloat16").name!r})
with pytest.raises(batchstore.Error, match="pip install ml_dtypes"):
    table.get([1])
with pytest.raises(ImportError, match="pip install torch"):
    batchstore.torch
"""
    subprocess.run([sys.executable, "-c", script, local_cluster.cluster_file], check=True)
