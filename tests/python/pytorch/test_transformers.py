"""A transformers model whose input embedding is a table."""

import pytest
import torch
from batchstore.torch import Embedding, SparseSGD
from support.torch_models import ALL_IDS, IDS
from torch.testing import assert_close

transformers = pytest.importorskip("transformers")


@pytest.mark.parametrize("is_tied", [False, True])
@pytest.mark.parametrize("model_name", ["GPT2Model", "GPT2LMHeadModel"])
def test_saved_model_loads_without_batchstore(table, tmp_path, model_name, is_tied):
    model_type = getattr(transformers, model_name)
    config = transformers.GPT2Config(
        vocab_size=100, n_embd=4, n_layer=1, n_head=1, tie_word_embeddings=is_tied
    )
    model = model_type(config).eval()
    model.set_input_embeddings(Embedding(table, freeze=False))
    model(IDS)[0][..., 0].sum().backward()
    SparseSGD(model, lr=0.1).step()
    model.save_pretrained(tmp_path)
    loaded_model = model_type.from_pretrained(tmp_path)
    assert torch.equal(loaded_model.get_input_embeddings().weight, table.get(ALL_IDS))
    assert_close(loaded_model(IDS)[0], model(IDS)[0])


def test_saved_model_refers_to_a_table_that_exceeds_the_memory(create_table, tmp_path):
    model = transformers.GPT2Model(transformers.GPT2Config(vocab_size=100, n_embd=1024, n_layer=0, n_head=1))
    model.set_input_embeddings(Embedding(table := create_table(2**36, 1024), freeze=False))
    with pytest.warns(RuntimeWarning, match="refer to snapshots"):
        model.save_pretrained(tmp_path)
    with pytest.raises(RuntimeError, match="mismatch"):
        transformers.GPT2Model.from_pretrained(tmp_path)
    table.put(2**35, torch.ones(1024))
    pytest.importorskip("safetensors.torch").load_model(model, tmp_path / "model.safetensors")
    assert not table.get(2**35).any()
