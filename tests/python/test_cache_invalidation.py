"""Which cached rows a write invalidates."""

import numpy as np
import pytest

HASH_COLLISIONS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the leader tracks old changes by hash slot"
)


@pytest.mark.parametrize(
    ("own_write_count", "batch_count"), [(1, 1), (0, 3), pytest.param(1, 3, marks=HASH_COLLISIONS)]
)
def test_writes_of_another_table_invalidate_no_cached_row(
    local_cluster, create_table, own_write_count, batch_count
):
    frozen, written = create_table(rows=2000 + own_write_count), create_table(rows=50_000 * batch_count)
    with local_cluster.connect(cache_name="", timeout=120) as reader:
        table = reader.open_table(frozen.name)
        for _ in range(2):
            table.get(np.arange(2000))
        for batch in range(batch_count):
            written.put(50_000 * batch + np.arange(50_000), np.ones((50_000, 4), "float32"))
        frozen.put(2000 + np.arange(own_write_count), np.ones((own_write_count, 4)))
        hit_count = reader.get_statistics().cache_hits
        for _ in range(2):  # The second lookup follows the cache's new cursor.
            table.get(np.arange(2000))
        assert reader.get_statistics().cache_hits == hit_count + 4000
