"""Views, prefetches and compiled lookups use the right table, dtype and moment."""

import copy
import io

import pytest
import torch
from batchstore import UnsupportedOperationError
from batchstore.torch import Adagrad, Embedding
from support.torch_models import ALL_IDS, IDS, compare_with_local_model, requires_torch_2, run_ranks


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


def test_complex_view_matches_torch(table):
    def rotate_rows(model):
        numbers = torch.view_as_complex(model.state_dict()["embedding.weight"].view(100, 2, 2))
        numbers[3:5].mul_(1j)
        return numbers.abs(), numbers[7].imag.clone(), torch.view_as_real(numbers).clone()

    compare_with_local_model(table, rotate_rows)
    with pytest.raises(UnsupportedOperationError, match="conj"):
        torch.view_as_complex(Embedding(table).weight.detach().view(100, 2, 2)).conj()


def check_dependent_copies(rank, table):
    module = Embedding(table, freeze=False)
    for entry in (module.state_dict()["weight"], Adagrad(module).state[module.weight]["sum"]):
        for view in (entry, entry[1]):
            with pytest.raises(UnsupportedOperationError, match="barrier"):
                view.copy_(view + 1)
        rows = entry + 1
        torch.distributed.barrier()
        entry.copy_(rows)
        torch.distributed.barrier()
        assert entry.eq(1).all()


@requires_torch_2
def test_ranks_cannot_store_what_they_read_without_a_barrier(create_table, tmp_path):
    run_ranks(tmp_path, check_dependent_copies, create_table())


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


def test_shallow_copy_of_an_entry_follows_the_table(table):
    duplicate = copy.copy(Embedding(table).state_dict()["weight"])
    table.put(0, [7] * 4)
    assert duplicate[0].eq(7).all()


def test_tensor_cannot_be_set_to_an_entry(table):
    with pytest.raises(UnsupportedOperationError, match="set_"):
        torch.empty(0).set_(Embedding(table).state_dict()["weight"])


def test_load_keeps_the_sign_of_zero(create_table):
    Embedding(table := create_table(), freeze=False).load_state_dict({"weight": -torch.zeros(100, 4)})
    assert table.get(ALL_IDS).signbit().all()
