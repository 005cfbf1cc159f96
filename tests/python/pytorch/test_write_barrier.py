"""The decisions of one rank's WriteBarrier, with the keys of the other ranks set by the test."""

import datetime
import time
from unittest import mock

import pytest
import torch
from batchstore import UnsupportedOperationError
from batchstore.torch._write_barrier import RankWrite, WriteBarrier
from support.torch_models import requires_torch_2


@requires_torch_2
def test_rank_does_not_write_after_another_has_timed_out():
    store = torch.distributed.HashStore()
    store.set_timeout(datetime.timedelta(seconds=1))
    barriers = [
        WriteBarrier(mock.Mock(rank=lambda rank=rank: rank, size=lambda: 3), store) for rank in (0, 1)
    ]
    keys, announcement = barriers[1]._list_keys(store, "write0/0"), '["rows", 1]'
    store.set(keys[2], announcement)

    def replace_third_rank_by_first(_):
        store.delete_key(keys[2])
        store.set(keys[0], announcement)

    with (
        mock.patch.object(time, "sleep", replace_third_rank_by_first),
        pytest.raises(UnsupportedOperationError, match="only some ranks"),
    ):
        barriers[1].wait_for_ranks(store, RankWrite("rows", 1, "the rows"), lambda: True)
