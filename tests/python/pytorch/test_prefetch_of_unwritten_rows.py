"""A prefetch that fails on an unwritten row, which its process writes before the forward call."""

import pytest
import torch
from batchstore import UnwrittenRowError
from batchstore.torch import Embedding


def test_prefetched_input_sees_the_first_write_of_a_row(create_table):
    module = Embedding(table := create_table(dim=1, unwritten_rows="error"))
    table.put(0, [5])
    prefetched = module.prefetch(torch.tensor([2, 0, 1]))
    for row_id in (1, 2):
        with pytest.raises(UnwrittenRowError):
            module(prefetched)
        table.put(row_id, [row_id])
    assert module(prefetched).tolist() == [[2], [5], [1]]
