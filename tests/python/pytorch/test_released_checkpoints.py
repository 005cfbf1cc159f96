"""State dicts in the layouts that earlier releases saved."""

import pytest
import torch
from batchstore.torch import Embedding, SparseAdam
from support.torch_models import ALL_IDS

GROUP = {"lr": 1, "betas": (0.9, 0.999), "eps": 1e-8, "maximize": False, "params": [0]}
STEP_COUNTS = {"row_step": torch.full((100, 1), 3.0), "counted_step": torch.tensor(1.0, dtype=torch.float64)}


@pytest.mark.parametrize(("step_counts", "expected_count"), [({}, 2), (STEP_COUNTS, 4)])
def test_adam_resumes(table, step_counts, expected_count):
    module = Embedding(table, freeze=False)
    state = {"step": 1, "exp_avg": torch.full((100, 4), 0.1), "exp_avg_sq": torch.full((100, 4), 0.001)}
    module.load_state_dict({"weight": torch.ones(100, 4)})
    (optimizer := SparseAdam(module)).load_state_dict(
        {"state": {0: state | step_counts}, "param_groups": [GROUP]}
    )
    optimizer.step(lambda: module(ALL_IDS).sum().backward())
    expected_state = [0.19] * 4 + [0.001999] * 4 + [expected_count]
    assert table.open_optimizer_state("adam").get(99).tolist() == pytest.approx(expected_state, rel=1e-4)
    step_size = (1 - 0.999**expected_count) ** 0.5 / (1 - 0.9**expected_count)
    assert table.get(99)[0] == pytest.approx(1 - step_size * 0.19 / 0.001999**0.5, abs=1e-4)


def test_reference_to_a_frozen_table_loads(create_table):
    table = create_table(2**36)
    result = Embedding(table).load_state_dict({"weight": torch.tensor([table.creation_id >> 1, 0])})
    assert not result.missing_keys
