"""Tensors as ids, rows and output buffers."""

import tracemalloc

import batchstore
import pytest
import torch


@pytest.mark.parametrize("dtype", [torch.float32, torch.float16, torch.bfloat16])
def test_tensors_round_trip(create_table, dtype):
    table = create_table(dtype=dtype)
    rows = torch.arange(40.0).reshape(10, 4).to(dtype)
    table.put(torch.arange(10), rows.t().contiguous().t().requires_grad_())
    table.add(torch.arange(10), torch.ones(10, 4))
    grid = torch.arange(6).reshape(2, 3)
    for ids in (grid, grid.t(), grid.int(), torch.tensor(3), torch.tensor([], dtype=torch.int64)):
        torch.testing.assert_close(table.get(ids), rows[ids.long()] + 1, rtol=0, atol=0)
    out = torch.zeros(2, 4, dtype=dtype, pin_memory=torch.cuda.is_available())
    address = out.data_ptr()
    assert table.get([1, 2], out=out) is out
    assert out.data_ptr() == address
    assert torch.equal(out, rows[1:3] + 1)


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_tensors_are_not_copied(create_table, dtype):
    table = create_table(rows=256, dim=1024, dtype=dtype)
    ids, rows = torch.arange(256), torch.ones(256, 1024, dtype=dtype)
    tracemalloc.start()  # Sees NumPy's allocations, and the profiler sees torch's.
    with torch.autograd.profiler.profile(profile_memory=True) as profile:
        tracemalloc.reset_peak()
        table.put(ids, rows)
        table.get(ids, out=rows)
        peak_bytes = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert peak_bytes < rows.numel()
    assert all(event.cpu_memory_usage < rows.numel() for event in profile.function_events)


def test_invalid_tensors_are_refused(create_table):
    table = create_table()
    for ids in (torch.ones(2), torch.ones(2, dtype=torch.bool), torch.tensor([-1])):
        with pytest.raises(batchstore.InvalidArgumentError, match=r"^id"):
            table.get(ids)
    with pytest.raises(batchstore.InvalidArgumentError, match="overflows bfloat16"):
        create_table(dtype="bfloat16").put([1], torch.full((1, 4), 1e300, dtype=torch.float64))
    meta = torch.zeros(2, 4, device="meta")
    for out in (torch.zeros(2, 4).half(), torch.zeros(4, 2).t(), torch.zeros(2, 4).requires_grad_(), meta):
        with pytest.raises(batchstore.InvalidArgumentError, match=r"^out "):
            table.get([1, 2], out=out)


def test_output_cannot_be_reallocated_during_a_lookup(create_table):
    out = torch.ones(2, 4)
    future = create_table().prefetch([1, 2], out=out)
    with pytest.raises(RuntimeError, match="resiz"):
        out.view(-1).resize_(10**6)
    assert not future.result().any()


class RowDataset(torch.utils.data.Dataset):
    def __init__(self, table):
        self.table = table

    def __len__(self):
        return 20

    def __getitem__(self, index):
        return self.table.get(torch.tensor(index))


@pytest.mark.parametrize("method", ["fork", "spawn"])
def test_data_loader_workers(create_table, method):
    table = create_table(unwritten_rows="random")
    expected = table.get(torch.arange(20))
    loader = torch.utils.data.DataLoader(RowDataset(table), 4, num_workers=2, multiprocessing_context=method)
    assert torch.equal(torch.cat(list(loader)), expected)
