"""A rank's exit status does not depend on Gloo's threads, and reports a failed queued write."""

import os
import sys

import batchstore
import pytest
import torch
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
