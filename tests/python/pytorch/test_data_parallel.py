"""Two ranks of DistributedDataParallel on one table, against two ranks with local replicas."""

import batchstore
import pytest
import torch
from batchstore.torch import Embedding, SparseSGD
from support.torch_models import (
    ALL_IDS,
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
        with torch.no_grad():
            parallel_model(IDS)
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


def run_backward_within_forward(model):
    """Lightning's manual optimization does this."""

    class Trainer(torch.nn.Module):
        def __init__(self):
            super().__init__()
            self.model = model

        def forward(self, ids):
            model.zero_grad()
            loss = model(ids)
            parallel_model.reducer._rebuild_buckets()
            parallel_model.reducer.prepare_for_backward([])
            parallel_model.require_forward_param_sync = True
            loss.backward()
            norm = torch.nn.utils.clip_grad_norm_(model.parameters(), 0.1)
            optimizer.step()
            return norm

    parallel_model, optimizer = DistributedDataParallel(Trainer()), model.make_optimizer()
    with parallel_model.no_sync():
        return [parallel_model(generate_ids(2 * step + distributed.get_rank())) for step in range(3)]


def reduce_gradients_manually(model):
    optimizer = model.make_optimizer(
        **({"process_group": distributed.group.WORLD} if model.has_table() else {})
    )
    for step in range(4):
        model.zero_grad()
        model(generate_ids(2 * step + distributed.get_rank())).backward()
        if step % 2 or not model.has_table():
            gradient = model.embedding.weight.grad / 2
            distributed.all_reduce(gradient)
            model.embedding.weight.grad = gradient
        optimizer.step()


def step_in_the_backward_pass(model):
    from torch.distributed.optim import _apply_optimizer_in_backward

    optimizer = model.make_optimizer("Adagrad")
    if model.has_table():
        _apply_optimizer_in_backward(type(optimizer), [model.embedding.weight], {"lr": 0.1})
    parallel_model = DistributedDataParallel(model)
    for step in range(3):
        optimizer.zero_grad()
        parallel_model(generate_ids(2 * step + distributed.get_rank())).backward()
        optimizer.step()


def train_under_a_wrapper_that_renames_parameters(model):
    from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import checkpoint_wrapper
    from torch.distributed.algorithms.ddp_comm_hooks.default_hooks import allreduce_hook

    parallel_model = DistributedDataParallel(checkpoint_wrapper(model))
    parallel_model.register_comm_hook(None, allreduce_hook)
    parallel_model(generate_ids(distributed.get_rank())).backward()
    model.make_optimizer().step()


def sum_bucket(state, bucket):
    future = distributed.all_reduce(bucket.buffer(), async_op=True).get_future()
    return future.then(lambda result: result.value()[0])


def check_ranks_without_a_wrapper(table):
    from torch.distributed.device_mesh import init_device_mesh
    from torch.distributed.fsdp import fully_shard

    model = torch.nn.Sequential(Embedding(table, freeze=False), torch.nn.Linear(4, 1))
    optimizer = SparseSGD(model, lr=1)
    model[0](ALL_IDS).sum().backward()
    with pytest.raises(batchstore.UnsupportedOperationError, match="process_group="):
        optimizer.step()
    SparseSGD(model, lr=1, process_group=False).step()
    distributed.barrier()
    assert table.get(ALL_IDS).eq(-2).all()
    distributed.all_reduce(model[0].weight.grad)
    with pytest.raises(batchstore.UnsupportedOperationError, match="process_group="):
        optimizer.step()
    SparseSGD(model, lr=1, process_group=False).step()

    model.zero_grad()
    fully_shard(model, mesh=init_device_mesh("cpu", (2,)), ignored_params={model[0].weight})
    model(ALL_IDS).sum().backward()
    with pytest.raises(batchstore.UnsupportedOperationError, match="process_group="):
        optimizer.step()
    assert table.get(ALL_IDS).eq(-6).all()


def check_rank(rank, tables):
    programs = (accumulate_and_clip, train_without_dense_parameters, run_backward_within_forward)
    programs += (
        reduce_gradients_manually,
        step_in_the_backward_pass,
        train_under_a_wrapper_that_renames_parameters,
    )
    for table, program in zip(tables[4:], programs, strict=True):
        compare_with_local_model(table, program, sparse=False)
    check_ranks_without_a_wrapper(tables[3])

    model = DistributedDataParallel(Model(Embedding(tables[2], freeze=False)))
    with model.no_sync():
        model(IDS[rank]).backward()
    with pytest.raises(batchstore.UnsupportedOperationError, match="not averaged"):
        SparseSGD(model).step()
    model.zero_grad()

    model = DistributedDataParallel(Model(Embedding(tables[2], freeze=False)))
    model.register_comm_hook(None, sum_bucket)
    model(IDS[rank]).backward()
    with pytest.raises(batchstore.UnsupportedOperationError, match="communication hook"):
        SparseSGD(model).step()
    model.zero_grad()

    # Row 1 is the share of rank 1, and only its update overflows.
    model = DistributedDataParallel(Model(Embedding(tables[2], freeze=False)))
    model(torch.tensor([0, 1])).backward()
    with pytest.raises(batchstore.NonFiniteError if rank == 1 else batchstore.OutcomeUnknownError):
        SparseSGD(model, lr=1e30).step()

    model = DistributedDataParallel(Model(Embedding(tables[rank], freeze=False)))
    with pytest.raises(RuntimeError, match="same tables"):
        model(IDS).backward()


def test_ranks_average_gradients_and_share_errors(create_table, tmp_path):
    tables = [create_table() for _ in range(4)]
    tables += [create_table(unwritten_rows="random", initial_scale=1) for _ in range(6)]
    tables[2].put(1, [1e15] * 4)
    run_ranks(tmp_path, check_rank, tables)
