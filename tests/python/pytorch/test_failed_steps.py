"""A step that fails without writing leaves the optimizer as it was."""

import batchstore
import pytest
import torch
from batchstore.torch import Embedding, SparseAdam
from support.torch_models import requires_torch_2, run_ranks


def check_repeated_step(rank, table):
    module = Embedding(table, freeze=False)
    model = module if rank is None else torch.nn.parallel.DistributedDataParallel(module)
    optimizer = SparseAdam(module, lr=1e6)  # The row would overflow.
    model(torch.tensor([0])).sum().backward()
    with pytest.raises(batchstore.OutcomeUnknownError if rank else batchstore.NonFiniteError):
        optimizer.step()
    optimizer.param_groups[0]["lr"] = 1
    optimizer.step()
    assert (table.get(0)[0], optimizer.state[module.weight]["step"]) == (-1, 1)


def test_step_that_wrote_nothing_is_not_counted(create_table):
    check_repeated_step(None, create_table(dtype="float16"))


@requires_torch_2
def test_step_that_no_rank_wrote_is_not_counted(create_table, tmp_path):
    run_ranks(tmp_path, check_repeated_step, create_table(dtype="float16"))


@pytest.mark.parametrize("save_rows", [None, False])
def test_step_raises_after_a_restore_by_another_client_until_a_load(local_cluster, table, save_rows):
    module = Embedding(table, freeze=False, save_rows=save_rows)
    optimizer, saved, rows = SparseAdam(module, lr=1), module.state_dict(), table.get(0)
    snapshot = table.create_snapshot(f"{table.name}-1")
    module(torch.tensor([0])).sum().backward()
    with local_cluster.connect(timeout=120) as other_client:
        other_client.open_table(table.name).restore_snapshot(snapshot.name)
    with pytest.raises(batchstore.StaleHandleError):
        optimizer.step()
    assert (table.get(0) == rows).all()
    module.load_state_dict(saved)
    optimizer.step()
    assert table.get(0) == pytest.approx(rows - 1, abs=1e-4)
