"""How `import`, `export` and `table create` read their options and files."""

import gzip
import json
import os
import resource
import struct
import subprocess
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import safetensors.numpy
from support.local_cluster import EXECUTABLE, get_error, run_batchstore, wait_until
from support.table_commands import Commands, make_matrix, save_array


@pytest.fixture
def commands(shared_cluster, request, tmp_path):
    return Commands(shared_cluster, request.node.name, tmp_path)


def limit_resource(kind, limit):
    """Returns options for subprocess.run."""
    return {"preexec_fn": lambda: resource.setrlimit(kind, (limit, limit))}


def save_tensors(path, **tensors):
    safetensors.numpy.save_file(tensors, path)
    return path


def test_numbers_are_decimal(commands):
    options = ("--rows", "0100", "--dim", "064", "--unwritten-rows", "random", "--initial-seed", "019")
    run_batchstore("table", "create", *commands.target, *options)
    description = json.loads(run_batchstore("table", "describe", *commands.target, "--json").stdout)
    assert description.items() >= {"rows": 100, "dim": 64, "initial_seed": 19}.items()
    assert "for 15 servers" in run_batchstore("code", "recommend", "--servers", "015").stdout


@pytest.mark.parametrize(
    ("option", "expected_message"),
    [
        (("--initial-seed", "-1"), "-1 is not a decimal integer"),
        (("--initial-seed", 2**64), "is not a decimal integer"),
        (("--initial-seed", "0x10"), "0x10 is not a decimal integer"),
        (("--initial-seed", ""), "must not be empty"),
        (("--initial-seed", 1), "--initial-seed requires --unwritten-rows random"),
        (("--initial-scale", "nan"), "nan is not a finite number"),
        (("--timeout", "1,5"), "1,5 is not a finite number"),
    ],
)
def test_bad_option_value_creates_no_table(commands, option, expected_message):
    assert expected_message in get_error("table", "create", *commands.target, "--rows=1", "--dim=1", *option)
    assert not commands.is_listed()


def test_numbered_shards_need_a_template_or_an_explicit_order(commands, tmp_path):
    matrix = make_matrix(12)
    paths = sorted(save_array(tmp_path / f"part-{index}.npy", matrix[[index]]) for index in range(12))
    template = tmp_path / "part-{0..11}.npy"
    assert f"template '{template}'" in get_error("import", *commands.target, *paths)
    for arguments in ([template], [*paths, "--order", "numeric"]):
        commands.import_files(*arguments)
        np.testing.assert_array_equal(commands.export_array(), matrix)
        run_batchstore("table", "drop", *commands.target)
    error = get_error("import", *commands.target, tmp_path / "part-{0..12}.npy")
    assert f"the shard {tmp_path}/part-12.npy is missing" in error
    commands.import_files(*paths, "--order", "given")
    np.testing.assert_array_equal(commands.export_array(), matrix[[0, 1, 10, 11, *range(2, 10)]])


@pytest.mark.parametrize("options", [[], ["--order", "numeric"]])
def test_a_missing_shard_is_refused_by_name(commands, tmp_path, options):
    matrix = make_matrix(4)
    paths = [save_array(tmp_path / f"part-{index}.npy", matrix[[index]]) for index in (0, 1, 3)]
    assert f"{tmp_path}/part-2.npy is missing" in get_error("import", *commands.target, *paths, *options)
    commands.import_files(*paths, "--order", "given")
    np.testing.assert_array_equal(commands.export_array(), matrix[[0, 1, 3]])


def test_more_shards_than_file_descriptors(commands, tmp_path):
    matrix = make_matrix(6000)
    # Some shards have no rows, including the first and the last.
    boundaries = np.sort([0, 6000, *np.random.default_rng(1).integers(0, 6000, 1997)])
    for index, shard in enumerate(np.split(matrix, boundaries)):
        save_array(tmp_path / f"{index}.npy", np.asarray(shard, order="CF"[index % 2]))
    template = tmp_path / "{0..1999}.npy"
    run_batchstore("import", *commands.target, template, **limit_resource(resource.RLIMIT_NOFILE, 256))
    np.testing.assert_array_equal(commands.export_array(), matrix)


def test_input_without_rows(commands, tmp_path):
    assert "has no rows" in get_error(
        "import", *commands.target, save_array(tmp_path / "0.npy", make_matrix(0))
    )
    (tmp_path / "0.bin").touch()
    make_matrix().tofile(tmp_path / "1.bin")
    commands.import_files(tmp_path / "0.bin", tmp_path / "1.bin", "--shape", "301,12", "--dtype", "float32")
    np.testing.assert_array_equal(commands.export_array(), make_matrix())


@pytest.mark.parametrize("pattern", ["*.safetensors", "*.index.json"])
def test_sharded_checkpoint(commands, tmp_path, pattern):
    tensors = {"head": make_matrix(5), "embed": make_matrix(7), "layer": make_matrix(9)}
    files = {name: f"model-{index + 1:05}-of-00003.safetensors" for index, name in enumerate(tensors)}
    for name, file_name in files.items():
        save_tensors(tmp_path / file_name, **{name: tensors[name]})
    (tmp_path / "model.safetensors.index.json").write_text(json.dumps({"weight_map": files}))
    paths = sorted(tmp_path.glob(pattern))
    error = get_error("import", *commands.target, *paths)
    assert all(word in error for word in ('"head"', '"embed"', "--tensor"))
    assert 'no tensor is named "other"' in get_error("import", *commands.target, *paths, "--tensor", "other")
    commands.import_files(*paths, "--tensor", "embed")
    np.testing.assert_array_equal(commands.export_array(), tensors["embed"])


def test_column_shards_of_a_distributed_checkpoint(commands, tmp_path):
    matrix = make_matrix()
    paths = [tmp_path / f"shard-{rank + 1:05}-model-00001-of-00001.safetensors" for rank in range(3)]
    for rank, block in enumerate(np.split(matrix, 3, axis=1)):
        sharding = json.dumps({"weight": {"saved_offsets": [0, 4 * rank]}})
        safetensors.numpy.save_file({"weight": block.copy()}, paths[rank], {"DCP_SHARDING_INFO": sharding})
    assert "pass --shape 301,12" in get_error("import", *commands.target, *paths)
    assert f"{paths[2]} is missing" in get_error("import", *commands.target, *paths[:2], "--order=given")
    commands.import_files(*paths, "--shape", "301,12")
    np.testing.assert_array_equal(commands.export_array(), matrix)


def test_a_template_declares_the_parts_of_a_backup(commands, tmp_path):
    commands.import_files(save_array(tmp_path / "rows.npy", make_matrix()))
    snapshot = (*commands.connection, f"{commands.table}-saved")
    run_batchstore("table", "snapshot", *commands.target, snapshot[-1])
    for index in range(2):
        path = tmp_path / f"{index}.safetensors"
        run_batchstore("export", *snapshot, path, "--written-only", f"--part={index}/2")
    run_batchstore("table", "drop", *snapshot)
    run_batchstore("table", "drop", *commands.target)
    commands.import_files(tmp_path / "{0..1}.safetensors")
    np.testing.assert_array_equal(commands.export_array(), make_matrix())


def test_shard_without_the_tensor_is_not_skipped(commands, tmp_path):
    paths = [
        save_tensors(tmp_path / f"{index}.safetensors", **{name: make_matrix()})
        for index, name in enumerate("aba")
    ]
    assert "2 of 3 files have the tensor" in get_error("import", *commands.target, *paths, "--tensor", "a")


def test_parts_compare_every_row_of_different_files(commands, tmp_path):
    def import_part(index):
        arguments = (tmp_path / f"{index}.npy", "--part", f"{index}/3")
        return run_batchstore("import", *commands.target, *arguments, check=False)

    matrix, changed_matrix = make_matrix(50000), make_matrix(50000)
    changed_matrix[49998, 11] += 1
    for index, array in enumerate((matrix, matrix, changed_matrix)):
        save_array(tmp_path / f"{index}.npy", array)
    with ThreadPoolExecutor(3) as pool:
        for result in pool.map(import_part, range(3)):
            assert result.returncode == 1
            assert "and 2 read different rows" in result.stderr
        assert not commands.is_listed()
        save_array(tmp_path / "2.npy", matrix)
        assert [result.returncode for result in pool.map(import_part, range(3))] == [0, 0, 0]
    ids = np.arange(0, 50000, 7)
    np.testing.assert_array_equal(
        commands.export_array("--ids", save_array(tmp_path / "ids.npy", ids)), matrix[ids]
    )


def test_file_that_changes_during_the_import_creates_no_table(commands, tmp_path):
    path = save_array(tmp_path / "input.npy", make_matrix())
    arguments = ("import", *commands.target, path, "--part")
    with subprocess.Popen([EXECUTABLE, *arguments, "0/2"], stderr=subprocess.PIPE, text=True) as first_part:
        assert "0 of 301 rows" in first_part.stderr.readline()
        save_array(path, make_matrix() + 1)
        get_error(*arguments, "1/2")
        assert "was modified while it was read" in first_part.stderr.read()
    assert not commands.is_listed()


def test_fortran_file_that_changes_after_its_transposition_creates_no_table(commands, tmp_path):
    path = save_array(tmp_path / "0.npy", np.asfortranarray(make_matrix()))
    other_path = save_array(tmp_path / "1.npy", make_matrix())
    attributes = path.stat()
    command = [EXECUTABLE, "import", *commands.target, path, "--part", "0/2"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as first_part:
        assert "0 of 301 rows" in first_part.stderr.readline()
        find_command = ["find", f"/proc/{first_part.pid}/fd", "-lname", path.resolve()]
        wait_until(
            lambda: not subprocess.run(find_command, capture_output=True, check=False).stdout,
            "part 0 has transposed and closed its file",
        )
        np.load(path, mmap_mode="r+")[-1] += 1
        os.utime(path, ns=(attributes.st_atime_ns, attributes.st_mtime_ns))
        get_error("import", *commands.target, other_path, "--part", "1/2")
        assert f"{path}: the file was modified while it was read" in first_part.stderr.read()
    assert not commands.is_listed()


def test_unsupported_input_names_its_format(commands, tmp_path):
    np.savez(tmp_path / "a.npz", make_matrix())
    archive = (tmp_path / "a.npz").read_bytes()
    for name, content, cause in (
        ("a.npz", archive, "numpy.save"),
        ("a.pt", archive, "zip archive"),
        ("pytorch_model.bin", archive, "zip archive"),
        ("a.npy.gz", gzip.compress(archive), "gunzip"),
        ("a.csv", b"1,2\n", "is text"),
        ("a.safetensors", b"version https://git-lfs.github.com/spec/v1\n", "git lfs pull"),
    ):
        (tmp_path / name).write_bytes(content)
        error = get_error("import", *commands.target, tmp_path / name)
        assert cause in error
        assert "--shape" not in error
    assert "is text" in get_error(
        "import", *commands.target, tmp_path / "a.csv", "--shape=1,1", "--dtype=float32"
    )


def test_oversized_input_is_refused_before_it_is_loaded(commands, tmp_path):
    header = b'{"a":' + b"[" * 40_000_000
    (tmp_path / "deep.safetensors").write_bytes(struct.pack("<Q", len(header)) + header)
    with (tmp_path / "trace").open("wb") as file:
        file.truncate(5 * 10**9)
    limit = limit_resource(resource.RLIMIT_AS, 2**29)
    assert "nested deeper" in get_error("import", *commands.target, tmp_path / "deep.safetensors", **limit)
    error = get_error("bench", *commands.connection, "--rows", 1, "--trace", tmp_path / "trace", **limit)
    assert "larger than the limit of 1073741824 bytes" in error


def test_export_refuses_a_misleading_extension_or_a_small_disk(commands, tmp_path):
    run_batchstore("table", "create", *commands.target, "--rows", 2**36, "--dim", 16384)
    for name, *options in (("x.csv",), ("x.npz",), ("x.bin",), ("x.npy", "--raw"), ("x.csv", "--raw")):
        assert f" {name[1:]}" in get_error("export", *commands.target, name, *options, cwd=tmp_path)
    assert f"needs {2**52 + 128} bytes" in get_error("export", *commands.target, commands.output)
    assert not list(tmp_path.iterdir())


def test_export_keeps_the_permissions_of_the_file_that_it_replaces(commands):
    run_batchstore("table", "create", *commands.target, "--rows", 1, "--dim", 1)
    run_batchstore("export", *commands.target, commands.output, umask=0o027)
    assert commands.output.stat().st_mode & 0o777 == 0o640
    for mode in (0o600, 0o664):
        commands.output.chmod(mode)
        run_batchstore("export", *commands.target, commands.output, umask=0o022)
        assert commands.output.stat().st_mode & 0o777 == mode
