"""DataLoader workers share the cache of their trainer."""

import pytest
import torch
from torch.utils.data import DataLoader, Dataset

pytestmark = pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")

BATCH_COUNT, BATCH_SIZE = 8, 16


class RowBatches(Dataset):
    """Yields the rows of one batch, and how many of them were cache hits."""

    def __init__(self, table):
        self.table = table

    def __len__(self):
        return BATCH_COUNT

    def __getitem__(self, index):
        initial_count = self.table.client.get_statistics().cache_hits
        rows = self.table.get(torch.arange(BATCH_SIZE) + index * BATCH_SIZE)
        return rows, self.table.client.get_statistics().cache_hits - initial_count


@pytest.mark.parametrize("method", ["fork", "spawn"])
def test_workers_of_the_next_epoch_read_only_the_changed_rows(local_cluster, create_table, method):
    expected = torch.rand(BATCH_COUNT * BATCH_SIZE, 4)
    with local_cluster.connect() as client:
        table = client.open_table(create_table(*expected.shape).name)
        table.put(torch.arange(len(expected)), expected)
        loader = DataLoader(RowBatches(table), batch_size=None, num_workers=2, multiprocessing_context=method)
        for expected_hit_count in 0, len(expected) - 1:
            batches, hit_counts = zip(*loader, strict=True)
            assert torch.equal(torch.cat(batches), expected)
            assert sum(hit_counts) == expected_hit_count
            expected[3] += 1
            table.put([3], expected[3:4])
