"""A prefetch on a followed name, and an import that replaces the table."""

import numpy as np
import torch
from batchstore.torch import Embedding


def test_prefetched_input_sees_a_replacing_import(client, create_table, tmp_path):
    name = create_table(rows=4, dim=2).name
    serving = Embedding(client.open_table(name, follow_name=True))
    prefetched = serving.prefetch(torch.arange(4))
    assert not serving(prefetched).any()
    np.save(tmp_path / "rows.npy", np.ones((4, 2), "float32"))
    client.import_table(name, tmp_path / "rows.npy", replace=True)
    assert serving(prefetched).all()
