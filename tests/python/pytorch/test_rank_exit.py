"""A rank's exit status does not depend on Gloo's threads, and reports a failed queued write."""

import os
import sys
import weakref
from unittest import mock

import batchstore
import pytest
import torch
from batchstore.torch import Embedding, SparseSGD
from support.torch_models import requires_torch_2, run_ranks

pytestmark = requires_torch_2


class AbortOnDestruction:
    def __del__(self, abort=os.abort):
        abort()


def abort_during_finalization(_):
    """Has the effect of a Gloo thread that requests the GIL after the finalization has begun."""
    sys.abort_on_destruction = AbortOnDestruction()


def test_rank_exits_before_the_interpreter_is_finalized(tmp_path):
    run_ranks(tmp_path, abort_during_finalization)


def enqueue_write_to_dropped_table(_, table):
    sys.retained_table = table
    table.get(0)
    table.client.drop_table(table.name)
    table.client.enqueue_writes([batchstore.Put(table, [0], torch.ones(1, 4))])


def test_failed_queued_write_fails_the_rank(create_table, tmp_path):
    with pytest.raises(torch.multiprocessing.ProcessExitedException, match="exit code 1"):
        run_ranks(tmp_path, enqueue_write_to_dropped_table, create_table(), rank_count=1)


def check_last_collective_of_a_step(_, table, name):
    """If Gloo's thread held the last reference to it, that thread would need the GIL to free its tensor."""
    module, collective, references = Embedding(table, freeze=False), getattr(torch.distributed, name), []

    def record_work(*arguments, **options):
        work = collective(*arguments, **options)
        references.append(work and weakref.ref(work))
        return work

    module(torch.arange(4)).sum().backward()
    with mock.patch.object(torch.distributed, name, record_work):
        SparseSGD(module, process_group=torch.distributed.group.WORLD).step()
    assert references[-1] is not None
    assert references[-1]() is not None


@pytest.mark.parametrize("name", ["all_reduce", "all_gather"])
def test_step_retains_its_collectives(create_table, tmp_path, name):
    run_ranks(tmp_path, check_last_collective_of_a_step, create_table(), name)
