"""Runs the conversion in docs/training.md on the Adam state that 0.4.0 stored after one step on row 1."""

import numpy as np
import pytest
import torch
from batchstore import Table, UnsupportedOperationError
from batchstore.torch import Embedding, SparseAdam
from support.local_cluster import REPOSITORY

SECTION = (REPOSITORY / "docs/training.md").read_text().partition("### Stored state")[2]
CONVERSION = SECTION.split("```python\n")[1].partition("```")[0]


@pytest.fixture
def old_table(client, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return client.import_table(tmp_path.name, REPOSITORY / "tests/compatibility/adam-0.4.0.safetensors")


def read_state(table):
    return table.open_optimizer_state("adam").get(np.arange(table.row_count))


@pytest.mark.parametrize("save_rows", [False, None])
def test_training_continues_after_the_conversion(old_table, save_rows):
    module = Embedding(old_table, freeze=False, save_rows=save_rows)
    optimizer = SparseAdam(module, lr=1, continue_state=save_rows is None)
    optimizer.state[module.weight]["step"] = 1
    module(torch.tensor([1])).sum().backward()
    with pytest.raises(UnsupportedOperationError, match="no step counts"):
        optimizer.step()
    expected = read_state(old_table)
    exec(CONVERSION, {"table": old_table, "torch": torch, "module": module, "optimizer": optimizer})
    np.testing.assert_array_equal(read_state(old_table)[:, :-1], expected)
    optimizer.step()
    assert old_table.get(1)[0] == pytest.approx(-2, abs=1e-4)


@pytest.mark.parametrize("was_maximized", [False, True])
def test_interrupted_conversion_of_several_chunks_can_be_repeated(old_table, monkeypatch, was_maximized):
    def raise_timeout(*_):
        raise TimeoutError

    old_table.resize(5000)
    old_table.open_optimizer_state("adam").put([1023, 1024, 4999], np.arange(24.0).reshape(3, 8))
    expected = read_state(old_table)
    expected[:, :4] *= -1 if was_maximized else 1
    conversion = CONVERSION.replace("was_maximized = False", f"was_maximized = {was_maximized}")
    with monkeypatch.context() as patch:
        patch.setattr(Table, "put", raise_timeout)
        with pytest.raises(TimeoutError):
            exec(conversion, {"table": old_table})
    exec(conversion, {"table": old_table})
    with pytest.raises(FileNotFoundError):
        exec(conversion, {"table": old_table})
    np.testing.assert_array_equal(read_state(old_table)[:, :-1], expected)
