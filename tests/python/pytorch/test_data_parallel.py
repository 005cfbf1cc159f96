"""Two ranks of DistributedDataParallel on one table, against two ranks with local replicas."""

import batchstore
import pytest
import torch
from batchstore.torch import Embedding, SparseSGD
from support.torch_models import (
    IDS,
    Model,
    compare_with_local_model,
    generate_ids,
    requires_torch_2,
    run_ranks,
)
from torch import distributed
from torch.nn.parallel import DistributedDataParallel

pytestmark = requires_torch_2


def accumulate_and_clip(model):
    rank, parallel_model = distributed.get_rank(), DistributedDataParallel(model)
    optimizers = (model.make_optimizer(), torch.optim.SGD(model.head.parameters(), lr=0.1))
    losses = []
    for step in range(30):
        model.zero_grad()
        with parallel_model.no_sync():
            parallel_model(generate_ids(1000 + 2 * step + rank)).backward()
        losses.append(parallel_model(generate_ids(2 * step + rank)[rank:]))
        torch.autograd.grad(losses[-1], model.head.bias, retain_graph=True)
        losses[-1].backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), 0.5)
        for optimizer in optimizers:
            optimizer.step()
    return torch.stack(losses).detach()


def train_without_dense_parameters(model):
    rank, parallel_model = distributed.get_rank(), DistributedDataParallel(model.embedding)
    optimizer, scaler = model.make_optimizer(), torch.amp.GradScaler("cpu")
    for step in range(5):
        optimizer.zero_grad()
        factor = float("inf") if (step, rank) == (2, 1) else 1
        ids = generate_ids(2 * step + rank)[: 0 if (step, rank) == (3, 0) else None]
        scaler.scale(parallel_model(ids).square().sum() * factor).backward()
        scaler.step(optimizer)
        scaler.update()
    parallel_model.load_state_dict(parallel_model.state_dict())
    return scaler.get_scale(), dict(parallel_model.state_dict())


def check_rank(rank, tables):
    for table, program in zip(tables, (accumulate_and_clip, train_without_dense_parameters), strict=False):
        compare_with_local_model(table, program, sparse=False)

    model = DistributedDataParallel(Model(Embedding(tables[2], freeze=False)))
    with model.no_sync():
        model(IDS).backward()
    with pytest.raises(batchstore.UnsupportedOperationError, match="not averaged"):
        SparseSGD(model).step()
    with pytest.raises(batchstore.UnsupportedOperationError, match="all_reduce"):
        distributed.all_reduce(model.module.embedding.weight.grad.data)

    # Row 1 is the share of rank 1, and only its update overflows.
    model = DistributedDataParallel(Model(Embedding(tables[2], freeze=False)))
    model(torch.tensor([0, 1])).backward()
    with pytest.raises(batchstore.NonFiniteError if rank == 1 else batchstore.OutcomeUnknownError):
        SparseSGD(model, lr=1e30).step()

    model = DistributedDataParallel(Model(Embedding(tables[rank], freeze=False)))
    with pytest.raises(RuntimeError, match="same tables"):
        model(IDS).backward()


def test_ranks_average_gradients_and_share_errors(create_table, tmp_path):
    tables = [create_table(unwritten_rows="random", initial_scale=1) for _ in range(3)]
    tables[2].put(1, [1e15] * 4)
    run_ranks(tmp_path, check_rank, tables)
