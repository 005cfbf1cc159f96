"""The differences from a local weight that neither match torch nor raise. See docs/training.md."""

import copy

import pytest
import torch
from batchstore.torch import Embedding, SparseSGD
from support.torch_models import ALL_IDS, requires_torch_2, run_ranks


def expect_difference(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def step_all_rows(module):
    module(ALL_IDS).sum().backward()
    SparseSGD(module, lr=1).step()


def load_on_first_rank(rank, table, output_file):
    model = torch.nn.parallel.DistributedDataParallel(Embedding(table, freeze=False))
    saved = copy.deepcopy(model.state_dict())
    step_all_rows(model)
    torch.distributed.barrier()
    if rank == 0:
        model.load_state_dict(saved)
    torch.distributed.barrier()
    if rank == 1:
        torch.save(model.module(ALL_IDS).detach(), output_file)


@requires_torch_2
@expect_difference("the ranks share the rows, so their replicas cannot diverge")
def test_load_on_one_rank_leaves_the_rows_of_the_other(create_table, tmp_path):
    run_ranks(tmp_path, load_on_first_rank, create_table(), tmp_path / "output.pt")
    assert torch.load(tmp_path / "output.pt").eq(-1).all()
