"""`import`, `export` and `table` on a real cluster."""

import json
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import safetensors.numpy
from support.local_cluster import EXECUTABLE, Cluster, get_error, run_batchstore, wait_until
from support.table_commands import Commands, make_matrix, save_array


@pytest.fixture
def commands(shared_cluster: Cluster, request: pytest.FixtureRequest, tmp_path: Path) -> Commands:
    return Commands(shared_cluster, f'{request.node.name} "ü"/..', tmp_path)


@pytest.mark.parametrize(
    ("dtype", "order", "version"),
    [("<f4", "C", 1), (">f4", "F", 2), (">f2", "C", 3), ("<f8", "F", 1), ("u1", "C", 1), (">i8", "C", 1)],
)
def test_npy_round_trip(commands: Commands, tmp_path: Path, dtype: str, order: Any, version: int) -> None:
    matrix = np.asarray(make_matrix(dtype=dtype), order=order)
    with (tmp_path / "input.npy").open("wb") as file:
        np.lib.format.write_array(file, matrix, version=(version, 0))
    assert "301 of 301 rows" in commands.import_files(tmp_path / "input.npy").stderr
    exported = commands.export_array()
    assert exported.dtype == matrix.dtype.newbyteorder("<")
    np.testing.assert_array_equal(exported, matrix)


def test_safetensors_round_trip(commands: Commands, tmp_path: Path) -> None:
    path, matrix = tmp_path / "model.safetensors", make_matrix(dtype="float16")
    safetensors.numpy.save_file({"bias": np.ones(3), "embed.weight": matrix}, path, metadata={"a": "b"})
    assert '"embed.weight"' in get_error("import", *commands.target, path)
    commands.import_files(path, "--tensor", "embed.weight")
    run_batchstore("export", *commands.target, path, "--tensor", "copy")
    np.testing.assert_array_equal(safetensors.numpy.load_file(path)["copy"], matrix)


def test_bfloat16_survives_both_formats(commands: Commands, tmp_path: Path) -> None:
    bits, backup = make_matrix(dtype="uint16"), tmp_path / "backup.safetensors"
    commands.import_files(save_array(tmp_path / "bits.npy", bits), "--dtype", "bfloat16")
    run_batchstore("export", *commands.target, backup)
    run_batchstore("table", "drop", *commands.target)
    assert "bfloat16" in commands.import_files(backup).stdout
    np.testing.assert_array_equal(commands.export_array().view("uint16"), bits)


def test_shards_form_one_table(commands: Commands, tmp_path: Path) -> None:
    shards = [make_matrix(100), np.asfortranarray(make_matrix(57)), make_matrix(1)]
    paths = [save_array(tmp_path / f"{index}.npy", shard) for index, shard in enumerate(shards)]
    narrow = save_array(tmp_path / "narrow.npy", make_matrix(dimension=8))
    assert "narrow.npy has rows of 8 float32" in get_error("import", *commands.target, *paths, narrow)
    commands.import_files(tmp_path / "{0..2}.npy")
    np.testing.assert_array_equal(commands.export_array(), np.concatenate(shards))


@pytest.mark.parametrize("row_count", [1, 20011])
def test_parts_form_one_table(commands: Commands, tmp_path: Path, row_count: int) -> None:
    matrix = make_matrix(row_count)
    path = save_array(tmp_path / "input.npy", matrix)
    with ThreadPoolExecutor(5) as pool:
        for result in pool.map(lambda index: commands.import_files(path, "--part", f"{index}/5"), range(5)):
            assert f"{row_count} rows of 12 float32" in result.stdout
    np.testing.assert_array_equal(commands.export_array(), matrix)
    assert "exists" in get_error("import", *commands.target, path, "--part", "1/5")


def test_missing_part_creates_no_table(commands: Commands, tmp_path: Path) -> None:
    arguments = ("import", *commands.target, save_array(tmp_path / "input.npy", make_matrix()), "--part")
    assert "part 1/2 has not started" in get_error(*arguments, "0/2", "--timeout", 3)
    assert not commands.is_listed()


def test_raw_round_trip(commands: Commands, tmp_path: Path) -> None:
    path, matrix = tmp_path / "rows.bin", make_matrix()
    matrix.tofile(path)
    error = get_error("import", *commands.target, path, "--shape", "302,12", "--dtype", "float32")
    assert "--shape has 302 rows, but the input has 301" in error
    commands.import_files(path, "--shape", "301,12", "--dtype", "float32")
    run_batchstore("export", *commands.target, tmp_path / "output.bin", "--raw")
    assert (tmp_path / "output.bin").read_bytes() == matrix.tobytes()


def test_bad_input_creates_no_table(commands: Commands, tmp_path: Path) -> None:
    truncated = save_array(tmp_path / "truncated.npy", make_matrix())
    truncated.write_bytes(truncated.read_bytes()[:-1])
    for path, cause in {
        truncated: "is truncated",
        tmp_path / "missing.npy": "No such file",
        save_array(tmp_path / "cube.npy", np.zeros((2, 3, 4))): "shape (2, 3, 4)",
        save_array(tmp_path / "objects.npy", np.array([[{}, 1]])): "dtype object",
        save_array(tmp_path / "wide.npy", np.zeros((2, 8193))): "limit of 65536 bytes",
    }.items():
        error = get_error("import", *commands.target, path)
        assert path.name in error
        assert cause in error
    assert not commands.is_listed()


def test_export_of_ids(commands: Commands, tmp_path: Path) -> None:
    matrix, path = make_matrix(), tmp_path / "ids.npy"
    commands.import_files(save_array(tmp_path / "input.npy", matrix))
    for ids in (np.array([], "i8"), np.random.default_rng(1).integers(0, 301, 5000).astype(">i4")):
        np.testing.assert_array_equal(commands.export_array("--ids", save_array(path, ids)), matrix[ids])
    previous_output = commands.output.read_bytes()
    for bad_ids, cause in (([0, -1], "id -1 at index 1"), ([301], "id 301 at index 0"), ([1.0], "float64")):
        assert cause in get_error(
            "export", *commands.target, commands.output, "--ids", save_array(path, bad_ids)
        )
    assert commands.output.read_bytes() == previous_output


def test_table_commands(commands: Commands, tmp_path: Path) -> None:
    run_batchstore("table", "create", *commands.target, "--rows", 3 * 10**9, "--dim", 4, "--dtype", "float16")
    description = json.loads(run_batchstore("table", "describe", *commands.target, "--json").stdout)
    assert description.items() >= {"name": commands.table, "rows": 3 * 10**9, "row_bytes": 8}.items()
    ids = save_array(tmp_path / "ids.npy", [0, 2**31, 3 * 10**9 - 1])
    np.testing.assert_array_equal(commands.export_array("--ids", ids), np.zeros((3, 4)))
    assert "exists" in get_error("import", *commands.target, save_array(tmp_path / "a.npy", make_matrix()))
    run_batchstore("table", "drop", *commands.target)
    assert not commands.is_listed()
    assert "test_table_commands" in get_error("export", *commands.target, commands.output)


def test_interrupted_export_leaves_no_file(commands: Commands, tmp_path: Path) -> None:
    run_batchstore("table", "create", *commands.target, "--rows", 10**9, "--dim", 1)
    with subprocess.Popen([EXECUTABLE, "export", *commands.target, commands.output]) as process:
        wait_until(lambda: list(tmp_path.iterdir()), "the export has started")
        process.send_signal(signal.SIGINT)
    assert process.returncode == 1
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_interrupted_import_can_be_repeated(commands: Commands, tmp_path: Path, signal_number: int) -> None:
    huge = tmp_path / "huge.npy"
    np.lib.format.open_memmap(huge, "w+", "float32", (10**8, 1))  # A sparse file.
    with subprocess.Popen([EXECUTABLE, "import", *commands.target, huge], stderr=subprocess.PIPE) as process:
        assert process.stderr
        assert b"of 100000000 rows" in process.stderr.readline()
        process.send_signal(signal_number)
        process.communicate()
    assert process.returncode != 0
    assert not commands.is_listed()
    commands.import_files(save_array(tmp_path / "input.npy", make_matrix()))
    np.testing.assert_array_equal(commands.export_array(), make_matrix())
