"""A prefetch or a raw copy, and this process's changes through another client or handle."""

import numpy as np
import pytest
import torch
from batchstore import Put
from batchstore.torch import Embedding
from support.torch_models import ALL_IDS


def test_prefetch_and_raw_copy_see_a_queued_write_of_another_client(create_table, local_cluster):
    module = Embedding(table := create_table())
    with local_cluster.connect(timeout=120) as other_client:
        handle = other_client.open_table(table.name)
        for value in range(1, 21):
            for offset in (0.75, 0.5, 0.25, 0):  # Each starts after the previous one has ended.
                other_client.enqueue_writes([Put(handle, ALL_IDS, np.full((100, 4), value + offset))])
            if value % 2:
                prefetched = module.prefetch(ALL_IDS)
                other_client.flush()
                assert module(prefetched).eq(value).all()
                del prefetched
            else:
                array = module.state_dict()["weight"].numpy()
                other_client.flush()
                assert (array == value).all()
                del array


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it observes the table of its creation")
def test_raw_copy_on_a_followed_name_sees_a_replacement(client, create_table):
    module = Embedding(client.open_table(name := create_table().name, follow_name=True))
    array = module.state_dict()["weight"].numpy()
    (successor := create_table()).put(ALL_IDS, torch.ones(100, 4))
    client.rename_table(successor.name, name, replace=True)
    assert array.all()
    successor.put(ALL_IDS, torch.zeros(100, 4))
    assert not array.any()
