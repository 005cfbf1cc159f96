"""Runs one training program on a table and on a local weight, and compares the results."""

import atexit
import io
import os
from collections.abc import Callable
from pathlib import Path
from typing import Any

import batchstore
import batchstore.torch
import pytest
import torch
from torch.testing import assert_close

ALL_IDS = torch.arange(100)
IDS = torch.tensor([[3, 99, 3], [7, 0, 99], [99, 99, 99]])
TORCH_OPTIMIZERS = {
    "SparseSGD": torch.optim.SGD,
    "Adagrad": torch.optim.Adagrad,
    "SparseAdam": torch.optim.SparseAdam,
}

requires_torch_2 = pytest.mark.skipif(torch.__version__ < "2.4", reason="needs PyTorch 2.4")


class Model(torch.nn.Module):
    def __init__(self, embedding: torch.nn.Module) -> None:
        super().__init__()
        torch.manual_seed(0)
        self.embedding = embedding
        self.head = torch.nn.Linear(embedding.embedding_dim, 2)

    def forward(self, ids: Any) -> torch.Tensor:
        """Returns a loss."""
        return (self.head(self.embedding(ids)) - 1).square().mean()

    def has_table(self) -> bool:
        return isinstance(self.embedding.weight, batchstore.torch.TableWeight)

    def make_optimizer(
        self, name: str = "SparseSGD", lr: float = 0.1, **options: Any
    ) -> torch.optim.Optimizer:
        """Returns an optimizer of the embedding alone."""
        optimizer_type = getattr(batchstore.torch, name) if self.has_table() else TORCH_OPTIMIZERS[name]
        return optimizer_type(self.embedding.parameters(), lr=lr, **options)


def make_local_model(table: batchstore.Table, sparse: bool = True, **options: Any) -> Model:
    return Model(
        torch.nn.Embedding.from_pretrained(table.get(ALL_IDS), freeze=False, sparse=sparse, **options)
    )


def save_and_load(value: Any, weights_only: bool = torch.__version__ >= "2") -> Any:
    """With `weights_only`, PyTorch 1.13 refuses a float."""
    torch.save(value, file := io.BytesIO())
    return torch.load(io.BytesIO(file.getvalue()), weights_only=weights_only)


def generate_ids(seed: int) -> torch.Tensor:
    return torch.randint(30, (4, 3), generator=torch.Generator().manual_seed(seed))


def run_steps(
    model: torch.nn.Module, *optimizers: torch.optim.Optimizer, step_count: int = 3
) -> torch.Tensor:
    losses = []
    for step in range(step_count):
        losses.append(model(generate_ids(step)))
        losses[-1].backward()
        for optimizer in optimizers:
            optimizer.step()
            optimizer.zero_grad(set_to_none=True)
    return torch.stack(losses).detach()


def compare_with_local_model(
    table: batchstore.Table, program: Callable[[Model], Any], sparse: bool = True, **options: Any
) -> None:
    """Checks the result of `program`, the stored rows and the dense parameters."""
    reference = make_local_model(table, sparse, **options)
    model = Model(batchstore.torch.Embedding(table, freeze=False, **options))
    expected = program(reference)
    assert_close(program(model), expected)
    assert_close(
        table.get(ALL_IDS), reference.embedding.weight.detach().cpu(), check_dtype=False, rtol=1e-5, atol=1e-5
    )
    assert_close(model.head.state_dict(), reference.head.state_dict())


def _run_rank(
    rank: int, rank_count: int, directory: Path, function: Callable[..., None], *arguments: Any
) -> None:
    torch.set_num_threads(1)
    os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    torch.distributed.init_process_group(
        "gloo", (directory / "rendezvous").as_uri(), rank=rank, world_size=rank_count
    )
    function(rank, *arguments)
    torch.distributed.barrier()
    torch.distributed.destroy_process_group()
    # Skips the interpreter's finalization, during which a Gloo thread that frees a tensor aborts the process.
    # Those threads outlive destroy_process_group if torch.distributed.nn was imported after the group's
    # creation. os._exit is resolved late, because batchstore wraps it to report a failed queued write.
    atexit.register(lambda: os._exit(0))


def run_ranks(
    directory: Path,
    function: Callable[..., None],
    *arguments: Any,
    rank_count: int = 2,
    start_method: str = "spawn",
) -> None:
    """Calls function(rank, *arguments) in each of the processes that form a process group."""
    torch.multiprocessing.start_processes(
        _run_rank, (rank_count, directory, function, *arguments), rank_count, start_method=start_method
    )
