"""Imports the .safetensors checkpoints that the installed PyTorch writes."""

import subprocess
import sys

import batchstore
import numpy as np
import pytest

pytest.importorskip("safetensors")
pytest.importorskip("torch.distributed.checkpoint.hf_storage")

WEIGHT = np.arange(35, dtype="float32").reshape(7, 5)
TENSOR_NAMES = ["rows", "columns", "grid", "replicated_rows", "replicated"]
WRITER_SOURCE = """
import os, sys
import torch
from torch.distributed import checkpoint, init_process_group
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.tensor import Replicate, Shard, distribute_tensor

directory = sys.argv[1]
weight = torch.arange(35.0).reshape(7, 5)

def save(name, state, **options):
    writer = checkpoint.HuggingFaceStorageWriter(f"{directory}/{name}", **options)
    checkpoint.save(state, storage_writer=writer)

def run_rank(rank):
    init_process_group("gloo", f"file://{directory}/store", rank=rank, world_size=4)
    line, square = init_device_mesh("cpu", (4,)), init_device_mesh("cpu", (2, 2))
    state = {
        "rows": distribute_tensor(weight, line, [Shard(0)]),
        "columns": distribute_tensor(weight, line, [Shard(1)]),  # The last rank has none.
        "grid": distribute_tensor(weight, square, [Shard(0), Shard(1)]),
        "replicated_rows": distribute_tensor(weight, square, [Replicate(), Shard(0)]),
        "replicated": weight,
    }
    save("distributed", state, save_distributed=True)
    mapping = {name: index % 2 + 1 for index, name in enumerate(state)}
    save("grouped", state, save_distributed=True, fqn_to_index_mapping=mapping)
    save("overwritten", {"rows": state["rows"]})
    torch.distributed.barrier()
    os._exit(0)

torch.multiprocessing.start_processes(run_rank, nprocs=4, start_method="fork")
save("undistributed", {"weight": weight})
"""


@pytest.fixture(scope="module")
def checkpoints(tmp_path_factory):
    directory = tmp_path_factory.mktemp("checkpoints")
    subprocess.run([sys.executable, "-c", WRITER_SOURCE, directory], check=True, timeout=300)
    return directory


def assert_import_equals_weight(client, paths, **options):
    table = client.import_table("sharded-import", paths, replace=True, **options)
    np.testing.assert_array_equal(table.get(range(len(table))), WEIGHT, strict=True)


@pytest.mark.parametrize("tensor", TENSOR_NAMES)
def test_a_declared_checkpoint_gives_the_whole_tensor(client, checkpoints, tensor):
    for name in ("distributed", "grouped"):
        assert_import_equals_weight(client, (checkpoints / name).iterdir(), tensor=tensor, shape=WEIGHT.shape)
    template = checkpoints / "distributed/shard-{00001..00004}-model-00001-of-00001.safetensors"
    assert_import_equals_weight(client, template, tensor=tensor)


@pytest.mark.parametrize("tensor", TENSOR_NAMES[:3])
def test_the_file_of_one_rank_is_refused(client, checkpoints, tensor):
    for path in (checkpoints / "distributed").iterdir():
        with pytest.raises(batchstore.InvalidArgumentError, match=r"shard-0000\d.* is missing"):
            client.import_table("sharded-import", path, tensor=tensor, replace=True)


def test_a_file_that_all_ranks_have_overwritten_is_refused(client, checkpoints):
    with pytest.raises(batchstore.InvalidArgumentError):
        client.import_table("overwritten", checkpoints / "overwritten/model.safetensors.index.json")


def test_an_undistributed_checkpoint_needs_no_declaration(client, checkpoints):
    paths = list((checkpoints / "undistributed").iterdir())
    assert len(paths) == 2  # The index and the tensor's file.
    for path in paths:
        assert_import_equals_weight(client, path)
