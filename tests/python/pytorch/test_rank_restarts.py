"""torchrun keeps its store when it restarts the ranks, with the messages of those that it has killed."""

import datetime
import time

import pytest
import torch
from batchstore import UnsupportedOperationError
from batchstore.torch import Embedding
from support.torch_models import ALL_IDS, requires_torch_2
from torch import distributed

pytestmark = requires_torch_2


def load_ones(table, port, rank, timeout_seconds):
    """Creates the default group as torchrun's ranks do, on a store that outlives them."""
    from torch.testing._internal.distributed import fake_pg  # noqa: F401  It registers the backend.

    store = distributed.TCPStore("127.0.0.1", port)
    distributed.init_process_group("fake", store=store, rank=rank, world_size=3)
    store.set_timeout(datetime.timedelta(seconds=timeout_seconds))
    (module := Embedding(table, freeze=False)).load_state_dict({"weight": torch.ones(100, 4)})
    assert module(ALL_IDS).eq(1).all()


def expect_timeout(*arguments):
    with pytest.raises(UnsupportedOperationError, match=r"timeout.*does not load"):
        load_ones(*arguments)


@pytest.mark.parametrize("last_rank", [0, 2])
def test_killed_ranks_do_not_count_for_a_load(create_table, last_rank):
    store = distributed.TCPStore("127.0.0.1", 0, is_master=True)
    table, context = create_table(), torch.multiprocessing.get_context("spawn")

    def start_rank(function, rank, timeout_seconds):
        (process := context.Process(target=function, args=(table, store.port, rank, timeout_seconds))).start()
        return process

    killed_processes = [start_rank(load_ones, rank, 300) for rank in (0, 1)]
    while not any(key.endswith("vote/1") and store.get(key) != b"null" for key in store.list_keys()):
        assert all(process.is_alive() for process in killed_processes)
        time.sleep(0.05)
    for process in killed_processes:
        process.kill()
        process.join()

    (process := start_rank(expect_timeout, last_rank, 1)).join()
    assert process.exitcode == 0
    assert not table.get(ALL_IDS).any()
    for process in [start_rank(load_ones, rank, 300) for rank in range(3)]:
        process.join()
        assert process.exitcode == 0
