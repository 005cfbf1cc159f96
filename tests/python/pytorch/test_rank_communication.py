"""When two ranks exchange the gradients of tables, and when a step needs a declared process group."""

import copy
import functools
import gc
import io

import pytest
import torch
from batchstore import UnsupportedOperationError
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
from torch.utils.checkpoint import checkpoint

pytestmark = requires_torch_2


def run_backward_outside_the_wrapper(model, options, method):
    rank, parallel_model = distributed.get_rank(), DistributedDataParallel(model, **options)
    optimizer, gradients = model.make_optimizer(), []
    for step in range(3):
        if step or not options:
            model.zero_grad()
            model(IDS[rank]).backward()
            gradients.append(model.embedding.weight.grad.to_dense())
        model.zero_grad()
        getattr(parallel_model, method)(generate_ids(2 * step + rank)).backward()
        optimizer.step()
    return gradients


def run_two_passes_for_one_forward_call(model):
    def compute_losses(ids):
        scale = torch.ones((), requires_grad=True)
        rows = checkpoint(lambda scale: model.embedding(ids) * scale, scale, use_reentrant=True)
        return model.head(torch.ones(4)).sum(), rows.square().sum()

    model.forward = compute_losses
    parallel_model = DistributedDataParallel(model)
    for loss in parallel_model(IDS[distributed.get_rank()]):
        loss.backward()
    model.make_optimizer().step()


def run_static_graph_of_reentrant_segments(model):
    def compute_loss(ids):
        scale = torch.ones((), requires_grad=True)
        rows = checkpoint(lambda scale: model.embedding(ids) * scale, scale, use_reentrant=True)
        return checkpoint(model.head, rows, use_reentrant=True).sum()

    model.forward = compute_loss
    parallel_model = DistributedDataParallel(model, static_graph=True)
    for _ in range(3):
        model.zero_grad()
        parallel_model(IDS[distributed.get_rank()]).backward()
        model.make_optimizer().step()


def check_backward_passes(rank, table):
    for options in ({}, {"find_unused_parameters": True}):
        for method in ("__call__", "forward"):
            program = functools.partial(run_backward_outside_the_wrapper, options=options, method=method)
            compare_with_local_model(table, program, sparse=False)
    compare_with_local_model(table, run_two_passes_for_one_forward_call, sparse=False)
    compare_with_local_model(table, run_static_graph_of_reentrant_segments, sparse=False)


def check_step_without_a_declared_group(rank, table):
    module = Embedding(table, freeze=False)
    weight, optimizer = module.weight, SparseSGD(module)
    for later_use in ("lookup", "backward", "add_"):
        optimizer.zero_grad()
        (gradient,) = torch.autograd.grad(module(IDS).sum(), weight)
        distributed.all_reduce(gradient)
        output = module(IDS)
        if later_use != "lookup":
            output.sum().backward()
        if later_use == "add_":
            weight.grad.add_(gradient)
        else:
            weight.grad = gradient
        with pytest.raises(UnsupportedOperationError, match="process_group="):
            optimizer.step()

    optimizer.zero_grad()
    output = module(IDS)
    distributed.barrier()
    (output + module(IDS)).sum().backward()
    with pytest.raises(UnsupportedOperationError, match="process_group="):
        optimizer.step()
    assert not table.get_versioned(ALL_IDS).written.any()

    optimizer.zero_grad()
    optimizer.step()  # Without a gradient, there is nothing to declare.
    module(IDS).sum().backward()
    with pytest.raises(UnsupportedOperationError, match="process_group="):
        optimizer.step()


def check_model_without_dense_parameters(rank, table):
    model = torch.nn.Sequential(Embedding(table, freeze=False), torch.nn.Linear(4, 1).requires_grad_(False))
    names = list(dict(model.named_parameters()))
    for _ in range(2):
        parallel_model = DistributedDataParallel(model)
        average = torch.optim.swa_utils.AveragedModel(model)
        parallel_model(IDS[rank]).sum().backward()
        SparseSGD(model).step()
        average.update_parameters(model)
        assert torch.equal(average(IDS), model(IDS))
        assert list(dict(model.named_parameters())) == names


def sum_bucket(state, bucket):
    future = distributed.all_reduce(bucket.buffer(), async_op=True).get_future()
    return future.then(lambda result: result.value()[0])


def check_communication_hooks(rank, table):
    from torch.distributed.algorithms.ddp_comm_hooks.default_hooks import (
        allreduce_hook,
        fp16_compress_wrapper,
    )

    def run_step(state, hook):
        model = DistributedDataParallel(Model(Embedding(table, freeze=False)))
        model.register_comm_hook(state, hook)
        model(IDS[rank]).backward()
        SparseSGD(model).step()

    own_group, _ = distributed.new_subgroups(1)
    for state, hook in ((None, fp16_compress_wrapper(sum_bucket)), (own_group, allreduce_hook)):
        with pytest.raises(UnsupportedOperationError, match="communication hook"):
            run_step(state, hook)
    run_step(None, fp16_compress_wrapper(allreduce_hook))


@pytest.mark.parametrize(
    "check_rank",
    [
        check_backward_passes,
        check_step_without_a_declared_group,
        check_model_without_dense_parameters,
        check_communication_hooks,
    ],
)
def test_two_ranks(table, tmp_path, check_rank):
    run_ranks(tmp_path, check_rank, table)


def check_training_after_a_second_wrapper(rank, table):
    """The model has no dense parameter. Only rank 0 frees the second wrapper."""
    gc.disable()
    model = DistributedDataParallel(module := Embedding(table, freeze=False))
    optimizer = SparseSGD(module, lr=1)
    for step_count, freeing_ranks in enumerate([(0, 1), (0,)], 1):
        second_wrappers = [DistributedDataParallel(module)]
        with torch.no_grad():
            second_wrappers[0](IDS)
        if rank in freeing_ranks:
            second_wrappers.clear()
            gc.collect()
        optimizer.zero_grad()
        model(ALL_IDS).sum().backward()
        optimizer.step()
        distributed.barrier()
        assert table.get(ALL_IDS).eq(-step_count).all()


def test_first_wrapper_averages_after_a_second_one_was_created(create_table, tmp_path):
    run_ranks(tmp_path, check_training_after_a_second_wrapper, create_table())


def check_copy_of_a_wrapper(_, table):
    model = torch.nn.Sequential(Embedding(table, freeze=False), torch.nn.Linear(4, 1))
    wrapper = copy.deepcopy(DistributedDataParallel(model))
    wrapper(IDS)
    torch.save(wrapper.module, io.BytesIO())
    assert not hasattr(wrapper.module[0].weight, "parallel_model")


def check_copy_of_a_wrapper_without_dense_parameters(_, table):
    wrapper = copy.deepcopy(DistributedDataParallel(Embedding(table, freeze=False)))
    assert list(wrapper.state_dict()) == ["module.weight"]
    assert torch.equal(wrapper(IDS), table.get(IDS))
    with pytest.raises(UnsupportedOperationError, match="wrap it again"):
        wrapper(IDS).sum().backward()


def check_wrapper_of_an_earlier_release(_, table):
    """Its pickle names a hook and a submodule in batchstore.torch._distributed."""
    wrapper = DistributedDataParallel(module := Embedding(table, freeze=False))
    module.reducer_placeholder = torch.nn.ParameterList([torch.empty(0)])
    torch.save(wrapper, file := io.BytesIO(), _use_new_zipfile_serialization=False)
    content = file.getvalue()
    for present_name, name in (
        (b"batchstore.torch._data_parallel\n_record_forward_pass", b"_record_forward_pass"),
        (b"torch.nn.modules.container\nParameterList", b"_Placeholder"),
    ):
        assert present_name in content
        content = content.replace(present_name, b"batchstore.torch._distributed\n" + name)
    loaded = torch.load(io.BytesIO(content), weights_only=False)
    assert list(loaded.state_dict()) == ["module.weight"]
    assert torch.equal(loaded(IDS), table.get(IDS))


class ModelWithOwnNames(torch.nn.Linear):
    def named_parameters(self, prefix="", recurse=True):
        return super().named_parameters(prefix, recurse)


def check_wrapper_without_tables(rank, _):
    wrapper = copy.deepcopy(DistributedDataParallel(ModelWithOwnNames(1, 1)))
    wrapper(torch.tensor([float(rank)])).backward()
    assert wrapper.module.weight.grad == 0.5


def check_unpickled_wrapper(rank, table):
    """It has no hook that averages the gradients, so a step would apply their sum."""
    torch.save(DistributedDataParallel(Embedding(table, freeze=False, save_rows=False)), file := io.BytesIO())
    file.seek(0)
    wrapper = torch.load(file, weights_only=False)
    (wrapper(ALL_IDS) * (rank + 1)).sum().backward()
    with pytest.raises(UnsupportedOperationError, match="has not averaged"):
        SparseSGD(wrapper.module, lr=1).step()
    assert not table.get(ALL_IDS).any()


def check_second_wrapper_without_synchronization(rank, table):
    module = Embedding(table, freeze=False)
    second, first = DistributedDataParallel(module), DistributedDataParallel(module)
    output = first(ALL_IDS)
    with second.no_sync():
        output = output + second(ALL_IDS)
    (output * rank).sum().backward()
    SparseSGD(module, lr=1).step()
    assert table.get(ALL_IDS).eq(-1).all()


@pytest.mark.parametrize(
    "check_rank",
    [
        check_copy_of_a_wrapper,
        check_copy_of_a_wrapper_without_dense_parameters,
        check_wrapper_of_an_earlier_release,
        check_wrapper_without_tables,
        check_unpickled_wrapper,
        check_second_wrapper_without_synchronization,
    ],
)
def test_two_wrappers(create_table, tmp_path, check_rank):
    run_ranks(tmp_path, check_rank, create_table())
