"""A prefetch, and this process's changes through another client or handle."""

import numpy as np
import torch
from batchstore import Put
from batchstore.torch import Embedding
from support.torch_models import ALL_IDS


def test_prefetch_sees_a_queued_write_of_another_client(create_table, local_cluster):
    module = Embedding(table := create_table())
    with local_cluster.connect(timeout=120) as other_client:
        handle = other_client.open_table(table.name)
        for value in range(1, 21):
            for offset in (0.75, 0.5, 0.25, 0):  # Each starts after the previous one has ended.
                other_client.enqueue_writes([Put(handle, ALL_IDS, np.full((100, 4), value + offset))])
            prefetched = module.prefetch(ALL_IDS)
            other_client.flush()
            assert module(prefetched).eq(value).all()


def test_prefetch_on_a_followed_name_sees_a_drop(client, create_table):
    (table := create_table()).put(ALL_IDS, torch.ones(100, 4))
    module = Embedding(client.open_table(name := table.name, follow_name=True))
    assert module(prefetched := module.prefetch(ALL_IDS)).all()
    client.drop_table(name)
    client.create_table(name, 100, 4)
    assert not module(prefetched).any()


def test_prefetch_on_an_optimizer_state_sees_a_put(create_table):
    module = Embedding(state := create_table().open_optimizer_state("adagrad"))
    assert not module(prefetched := module.prefetch(ALL_IDS)).any()
    state.put(ALL_IDS, torch.ones(100, 4))
    assert module(prefetched).all()
