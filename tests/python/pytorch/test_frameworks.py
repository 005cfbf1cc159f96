"""Lightning and Accelerate resume a run with the rows of an uninterrupted one."""

import os
import pickle

import pytest
import torch
from batchstore.torch import Embedding, SparseAdam
from support.torch_models import ALL_IDS, Model, generate_ids, run_ranks
from torch.testing import assert_close

lightning = pytest.importorskip("lightning")
accelerate = pytest.importorskip("accelerate")

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


def create_model(table, save_rows):
    """On a new client, as in a new process."""
    return Model(Embedding(pickle.loads(pickle.dumps(table)), freeze=False, save_rows=save_rows))


class LightningModel(lightning.LightningModule):
    def __init__(self, model):
        super().__init__()
        self.model, self.automatic_optimization = model, False

    def configure_optimizers(self):
        return SparseAdam(self, lr=0.1), torch.optim.Adam(self.parameters())

    def training_step(self, ids):
        self.manual_backward(self.model(ids))
        for optimizer in self.optimizers():
            optimizer.step()
            optimizer.zero_grad()

    def validation_step(self, ids):
        self.log("row_sum", self.model.embedding(ALL_IDS).sum())


def check_lightning(rank, rank_count, table, directory, save_rows):
    loader = torch.utils.data.DataLoader(torch.cat([generate_ids(seed) for seed in range(2)]), batch_size=2)
    options = {
        "logger": False,
        "enable_progress_bar": False,
        "enable_checkpointing": False,
        "accelerator": "cpu",
    }

    def create_trainer(epoch_count):
        strategy = "ddp" if rank_count > 1 else "auto"
        return lightning.Trainer(max_epochs=epoch_count, devices=rank_count, strategy=strategy, **options)

    (trainer := create_trainer(1)).fit(LightningModel(create_model(table, save_rows)), loader)
    trainer.save_checkpoint(path := directory / "last.ckpt")
    saved_rows, results = table.get(ALL_IDS), []
    for _ in range(2):
        create_trainer(2).fit(model := LightningModel(create_model(table, save_rows)), loader, ckpt_path=path)
        results.append((table.get(ALL_IDS), table.open_optimizer_state("adam").get(ALL_IDS)))
    assert_close(*results, rtol=0, atol=0)
    assert not torch.equal(results[0][0], saved_rows)
    assert results[0][1][:, -1].max() == 2 * len(loader) // rank_count  # Adam's step count.
    (metrics,) = create_trainer(0).validate(model, loader, ckpt_path=path, verbose=False)
    assert metrics["row_sum"] == saved_rows.sum()


def check_accelerate(rank, rank_count, table, directory, save_rows):
    def create_trainer():
        accelerator, model = accelerate.Accelerator(cpu=True), create_model(table, save_rows)
        optimizers = SparseAdam(model, lr=0.1), torch.optim.Adam(model.parameters())
        return accelerator, *accelerator.prepare(model, *optimizers)

    def train_model(accelerator, model, *optimizers):
        assert accelerator.num_processes == rank_count
        for step in range(3):
            accelerator.backward(model(generate_ids(2 * step + rank)))
            for optimizer in optimizers:
                optimizer.step()
                optimizer.zero_grad()
        return table.get(ALL_IDS)

    saved_rows = train_model(*(trainer := create_trainer()))
    trainer[0].save_state(directory / "state")
    expected_rows = train_model(*trainer)
    assert not torch.equal(expected_rows, saved_rows)
    for resumed_trainer in (trainer, create_trainer()):
        resumed_trainer[0].load_state(directory / "state")
        assert torch.equal(train_model(*resumed_trainer), expected_rows)


def run_checks(rank, rank_count, check, tables, directory):
    if rank_count > 1:  # As a launcher sets them.
        variables = {
            "RANK": rank,
            "LOCAL_RANK": rank,
            "WORLD_SIZE": rank_count,
            "LOCAL_WORLD_SIZE": rank_count,
        }
        os.environ.update({name: str(value) for name, value in variables.items()}, MASTER_ADDR="127.0.0.1")
    for table, save_rows in zip(tables, (None, "snapshot"), strict=True):
        check(rank, rank_count, table, directory / str(save_rows), save_rows)


@pytest.mark.parametrize(("rank_count", "key_type"), [(1, "row_id"), (2, "row_id"), (2, "uint64")])
@pytest.mark.parametrize("check", [check_lightning, check_accelerate])
def test_resumed_run_has_identical_rows(create_table, tmp_path, check, rank_count, key_type):
    tables = [create_table(unwritten_rows="random", initial_scale=1, key_type=key_type) for _ in range(2)]
    if rank_count == 1:
        run_checks(0, 1, check, tables, tmp_path)
    else:
        run_ranks(tmp_path, run_checks, rank_count, check, tables, tmp_path)
