"""State dicts, prefetches and compiled lookups use the right table."""

import io

import pytest
import torch
from batchstore import UnsupportedOperationError
from batchstore.torch import Embedding
from support.torch_models import ALL_IDS, IDS, requires_torch_2


def move_name(old_table, new_table):
    name = old_table.name
    old_table.client.rename_table(name, f"{name}-old")
    old_table.client.rename_table(new_table.name, name)


def test_state_dict_of_a_followed_name_loads_into_its_former_table(table, create_table):
    serving = Embedding(table.client.open_table(table.name, follow_name=True))
    move_name(table, create_table())
    Embedding(table, freeze=False).load_state_dict(serving.state_dict())
    assert not table.get(ALL_IDS).any()


def test_reference_of_a_followed_name_is_to_its_present_table(create_table):
    table = create_table(unwritten_rows="error")
    serving = Embedding(table.client.open_table(table.name, follow_name=True))
    move_name(table, create_table(unwritten_rows="error"))
    torch.save(serving.state_dict(), file := io.BytesIO())
    with pytest.raises(UnsupportedOperationError, match="saved without its rows"):
        Embedding(table).load_state_dict(torch.load(io.BytesIO(file.getvalue())))


def test_prefetched_input_of_a_followed_name_sees_a_rename(table, create_table):
    serving = Embedding(table.client.open_table(table.name, follow_name=True))
    assert serving(prefetched := serving.prefetch(IDS)).any()
    move_name(table, create_table())
    assert not serving(prefetched).any()


@requires_torch_2
def test_compiled_functional_call_refuses_a_substituted_weight(table, create_table):
    student, teacher = Embedding(create_table(), freeze=False), Embedding(table, freeze=False)

    @torch.compile(backend="aot_eager")
    def look_up_rows(weight):
        return torch.func.functional_call(student, {"weight": weight}, (IDS,))

    try:
        assert not look_up_rows(student.weight).any()
        with pytest.raises(UnsupportedOperationError, match="functional_call"):
            look_up_rows(teacher.weight)
    finally:
        torch.compiler.reset()


def test_load_keeps_the_sign_of_zero(create_table):
    Embedding(table := create_table(), freeze=False).load_state_dict({"weight": -torch.zeros(100, 4)})
    assert table.get(ALL_IDS).signbit().all()
