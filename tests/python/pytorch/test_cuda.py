"""Ids, outputs and models on a GPU."""

import copy

import pytest
import torch
from batchstore import UnsupportedOperationError
from batchstore.torch import Embedding, EmbeddingBag, SparseSGD
from support.local_cluster import wait_until
from support.torch_models import ALL_IDS, IDS, compare_with_local_model, generate_ids, run_steps
from torch.testing import assert_close
from torch.utils._pytree import tree_map

pytestmark = pytest.mark.skipif(not torch.cuda.is_available(), reason="needs a GPU")


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_table_reads_and_writes_cuda_tensors(create_table, dtype):
    table, rows = create_table(dtype=dtype), torch.rand(100, 4, dtype=dtype, device="cuda")
    table.put(ALL_IDS.cuda(), rows)
    out = torch.empty(3, 3, 4, dtype=dtype, device="cuda")
    assert table.get(IDS.cuda(), out=out) is out
    assert torch.equal(out, rows[IDS])


def test_done_prefetch_has_filled_out_for_any_stream(table):
    out, stream = torch.zeros(100, 4, device="cuda"), torch.cuda.Stream()
    torch.cuda.synchronize()
    with torch.cuda.stream(stream):
        torch.cuda._sleep(10**9)
        earlier_rows = out.clone()
        future = table.prefetch(ALL_IDS, out=out)
    wait_until(future.done, "the lookup is done")
    assert_close(out.cpu(), table.get(ALL_IDS))
    assert not earlier_rows.any()


def test_input_prefetched_on_another_stream_outlives_its_use(table):
    module, stream = Embedding(table).cuda(), torch.cuda.Stream()
    for _ in range(
        2
    ):  # The first pass loads the kernels and fills the allocators, which may wait for the GPU.
        with torch.cuda.stream(stream):
            prefetched = module.prefetch(IDS.cuda())
        torch.cuda._sleep(10**9)
        output = module(prefetched)
        del prefetched
        with torch.cuda.stream(stream):  # These would reuse the memory of the prefetched input.
            fillers = [torch.zeros_like(IDS, device="cuda") for _ in range(20)]
        assert_close(output.cpu(), table.get(IDS))
        del fillers


def test_checkpoint_of_a_model_on_the_gpu_restores_it(table):
    def train_model(model):
        optimizer = model.cuda().make_optimizer("SparseAdam")
        run_steps(lambda ids: model(ids.cuda()), optimizer)
        saved = copy.deepcopy((model.state_dict(), optimizer.state_dict()))
        host_rows = model.state_dict()["embedding.weight"].cpu()
        run_steps(lambda ids: model(ids.cuda()), optimizer)
        model.load_state_dict(saved[0])
        optimizer.load_state_dict(saved[1])
        return host_rows, run_steps(lambda ids: model(ids.cuda()), optimizer)

    compare_with_local_model(table, train_model)


def test_lookups_complete_while_earlier_copies_are_queued(create_table):
    module = Embedding(create_table(dim=1024, unwritten_rows="random")).cuda()
    inputs = [generate_ids(seed) for seed in range(8)]
    for _ in range(
        2
    ):  # The first pass loads the kernels and fills the allocators, which may wait for the GPU.
        torch.cuda.synchronize()
        torch.cuda._sleep(4 * 10**9)
        end_of_sleep = torch.cuda.current_stream().record_event()
        outputs = [module(ids) for ids in inputs]
    assert not end_of_sleep.query()
    assert_close([output.cpu() for output in outputs], [module.table.get(ids) for ids in inputs])


@pytest.mark.parametrize(("module_device", "id_device"), [("cpu", "cuda"), ("cuda", "cpu"), ("cuda", "cuda")])
def test_bag_trains_with_ids_and_module_on_either_device(table, module_device, id_device):
    options = {"mode": "sum", "padding_idx": 99, "freeze": False}
    module = EmbeddingBag(table, **options).to(module_device)
    reference = torch.nn.EmbeddingBag.from_pretrained(table.get(ALL_IDS), **options).cuda()
    prefetched = module.prefetch(IDS.to(id_device))
    run_steps(lambda _: module(prefetched).square().mean(), SparseSGD(module, lr=0.1))
    run_steps(
        lambda _: reference(IDS.cuda()).square().mean(), torch.optim.SGD(reference.parameters(), lr=0.1)
    )
    assert_close(module(IDS.to(id_device)), reference(IDS.cuda()))


@pytest.mark.parametrize("name", ["SparseSGD", "Adagrad"])
def test_mixed_precision_with_clipping_matches_torch(table, name):
    def train_model(model):
        optimizer, scaler = model.make_optimizer(name), torch.amp.GradScaler(init_scale=2**22)
        model.cuda()
        for step in range(12):
            model.zero_grad()
            with torch.autocast("cuda"):
                loss = model(generate_ids(step).cuda())
            scaler.scale(loss).backward()
            scaler.unscale_(optimizer)
            torch.nn.utils.clip_grad_norm_(model.embedding.parameters(), 0.05)
            scaler.step(optimizer)
            scaler.update()
        assert 2**10 < scaler.get_scale() < 2**22
        return scaler.get_scale()

    compare_with_local_model(table, train_model, sparse=False)


@pytest.mark.parametrize("mode", ["default", "reduce-overhead"])
def test_compiled_training_matches_torch(table, mode):
    def train_model(model):
        torch.compiler.reset()
        function = (
            torch.compile(model.cuda(), fullgraph=True, mode=mode) if model.has_table() else model.cuda()
        )
        return run_steps(
            lambda ids: function(ids.cuda()).clone(),
            model.make_optimizer(),
            torch.optim.SGD(model.head.parameters()),
            step_count=6,
        )

    compare_with_local_model(table, train_model)


def test_data_parallel_gathers_through_nccl(table, tmp_path, monkeypatch):
    def train_model(model):
        parallel_model = torch.nn.parallel.DistributedDataParallel(model.cuda(), device_ids=[0])
        return run_steps(parallel_model, model.make_optimizer())

    monkeypatch.setenv("NCCL_SOCKET_IFNAME", "lo")
    torch.distributed.init_process_group("nccl", (tmp_path / "rendezvous").as_uri(), rank=0, world_size=1)
    try:
        compare_with_local_model(table, train_model, sparse=False)
    finally:
        torch.distributed.destroy_process_group()


@pytest.mark.parametrize("move_to_host", [lambda entry: entry.cpu(), lambda entry: entry.to("cpu")])
def test_offloaded_optimizer_state_is_a_copy(table, move_to_host):
    def offload_tensors(tree):
        return tree_map(lambda entry: move_to_host(entry) if torch.is_tensor(entry) else entry, tree)

    def train_model(model):
        optimizer = model.cuda().make_optimizer("Adagrad")
        run_steps(lambda ids: model(ids.cuda()), optimizer)
        saved = offload_tensors(optimizer.state_dict())
        run_steps(lambda ids: model(ids.cuda()), optimizer)
        optimizer.load_state_dict(saved)
        run_steps(lambda ids: model(ids.cuda()), optimizer)
        weight = model.cpu().embedding.weight
        optimizer.state[weight] = offload_tensors(
            optimizer.state[weight]
        )  # As Lightning does after training.
        return run_steps(model, optimizer)

    compare_with_local_model(table, train_model)


@pytest.mark.filterwarnings("ignore:The CUDA Graph is empty")
@pytest.mark.parametrize("is_prefetched", [False, True])
def test_cuda_graph_refuses_to_capture_a_lookup(table, is_prefetched):
    module = Embedding(table).cuda()
    ids = module.prefetch(IDS) if is_prefetched else IDS
    module(ids)
    with (
        pytest.raises(UnsupportedOperationError, match="CUDA graph"),
        torch.cuda.graph(torch.cuda.CUDAGraph()),
    ):
        module(ids)
