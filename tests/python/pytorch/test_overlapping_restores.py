"""A restore ends the steps and loads that were called before it."""

import pytest
import torch
from batchstore import CancelledError
from batchstore.torch import Embedding, SparseSGD, _matrix, _table_optimizer


@pytest.mark.parametrize("call", ["step", "load"])
def test_restore_ends_a_call_that_has_not_sent_its_writes(table, monkeypatch, call):
    snapshot = table.create_snapshot(f"{table.name}-1")
    saved_rows = table.get(ids := torch.arange(len(table)))
    module = Embedding(table, freeze=False)
    optimizer = SparseSGD(module, lr=1)
    module(ids).sum().backward()
    calls = {"step": optimizer.step, "load": lambda: module.load_state_dict({"weight": saved_rows + 1})}
    with monkeypatch.context() as patch:
        for owner, name in [(_table_optimizer, "check_replicas"), (_matrix, "_begin_write")]:
            patch.setattr(owner, name, lambda *_: table.restore_snapshot(snapshot.name))
        with pytest.raises((CancelledError, RuntimeError), match="a restore of a snapshot ended the write"):
            calls[call]()
    assert torch.equal(table.get(ids), saved_rows)
    calls[call]()
    assert not torch.equal(table.get(ids), saved_rows)
