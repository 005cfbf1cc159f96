"""Seeded random sequences of training idioms, each run on a local weight and on a table.

BATCHSTORE_PROGRAM_COUNT sets the number of programs, and BATCHSTORE_FIRST_PROGRAM the first seed.
"""

import contextlib
import copy
import functools
import io
import os
import pickle
import random
import uuid
from multiprocessing.reduction import ForkingPickler

import batchstore.torch
import pytest
import torch
from support.torch_models import TORCH_OPTIMIZERS
from torch.testing import assert_close
from torch.utils.checkpoint import checkpoint

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

ROW_COUNT, DIM, OPERATION_COUNT = 12, 3, 60
IS_TORCH_2 = torch.__version__ >= "2.4"
ALL_IDS = torch.arange(ROW_COUNT)
OPTIMIZER_OPTIONS = {
    "SparseSGD": {},
    "Adagrad": {"lr_decay": 0.1, "initial_accumulator_value": 0.25},
    "SparseAdam": {"eps": 1e-4},
}


class Program:
    """Two modules on one table, a dense layer and their optimizers. Each `run_` method is an operation."""

    def __init__(self, seed, table, is_local):
        self.random, self.table, self.is_local = random.Random(seed), table, is_local
        torch.manual_seed(seed)
        options = {"freeze": False, "padding_idx": self.random.choice([None, 2])}
        if is_local:
            item = torch.nn.Embedding.from_pretrained(table.get(ALL_IDS), sparse=True, **options)
            history = torch.nn.EmbeddingBag.from_pretrained(item.weight, sparse=True, **options)
            history.weight = item.weight
        else:
            item = batchstore.torch.Embedding(table, **options)
            history = batchstore.torch.EmbeddingBag(table.client.open_table(table.name), **options)
        head = torch.nn.Linear(DIM, 1, dtype=torch.float64)
        self.model, self.weight = (
            torch.nn.ModuleDict({"item": item, "history": history, "head": head}),
            item.weight,
        )

        name, is_asynchronous = self.random.choice(list(OPTIMIZER_OPTIONS)), self.random.random() < 0.3
        optimizer_type = TORCH_OPTIMIZERS[name] if is_local else getattr(batchstore.torch, name)
        options = OPTIMIZER_OPTIONS[name] | ({} if is_local else {"asynchronous": is_asynchronous})
        self.create_optimizer = functools.partial(optimizer_type, lr=0.02, **options)
        self.sparse_optimizer = self.create_optimizer([self.weight])
        self.is_weight_shared = self.random.random() >= 0.5 and IS_TORCH_2
        dense_module = self.model if self.is_weight_shared and not is_local else head
        options = {"fused": self.random.random() < 0.5} if IS_TORCH_2 else {}
        self.dense_optimizer = torch.optim.AdamW(dense_module.parameters(), eps=1e-4, **options)
        self.scaler = torch.amp.GradScaler("cpu", init_scale=2**10) if IS_TORCH_2 else None
        self.restore_checkpoint, self.prefetched_input, self.snapshot_name = None, None, None

    def choose_ids(self):
        return torch.tensor([self.random.choices(range(ROW_COUNT), k=3) for _ in range(2)])

    def list_optimizers(self):
        return self.random.sample([self.sparse_optimizer, self.dense_optimizer], 2)

    def compute_loss(self):
        loss = self.model.head.bias.square().sum()
        for _ in range(self.random.randint(1, 2)):
            module, ids = self.model[self.random.choice(["item", "history"])], self.choose_ids()
            if self.random.random() < 0.3 and IS_TORCH_2 and not self.is_local:
                module = torch.compile(module, backend="aot_eager", fullgraph=True, dynamic=False)
            scale = torch.ones((), dtype=torch.float64, requires_grad=True)

            def look_up_rows(scale, module=module, ids=ids):
                return module(ids) * scale

            if self.random.random() < 0.3:
                rows = checkpoint(look_up_rows, scale, use_reentrant=self.random.random() < 0.5)
            else:
                rows = look_up_rows(scale)
            loss = loss + self.model.head(rows).sin().mean()
        return loss

    def run_backward(self):
        (loss := self.compute_loss()).backward()
        return loss.detach()

    def run_training_step(self):
        self.model.zero_grad()
        loss = self.run_backward()
        for optimizer in self.list_optimizers():
            optimizer.step()
            optimizer.zero_grad()
        return loss

    def run_scaled_step(self):
        self.model.requires_grad_().zero_grad()
        factor = self.random.choice([1, 1, float("inf")])
        self.scaler.scale(self.compute_loss() * factor).backward()
        for optimizer in self.list_optimizers()[: self.random.randint(0, 2)]:
            self.scaler.unscale_(optimizer)
        for optimizer in self.list_optimizers():
            self.scaler.step(optimizer)
        self.scaler.update()
        self.model.zero_grad()
        return self.scaler.get_scale()

    def run_one_optimizer(self):
        self.list_optimizers()[0].step(self.random.choice([None, self.run_backward]))

    def run_zero_grad(self):
        owner = self.random.choice([self.model, self.model.history, self.sparse_optimizer])
        owner.zero_grad(set_to_none=self.random.random() < 0.5)

    def run_selected_gradient(self):
        inputs = [self.model.head.weight, self.weight][: 1 + self.weight.requires_grad]
        loss = self.model.head(self.model.item(self.choose_ids())).sum()
        return torch.autograd.grad(loss, self.random.choice(inputs))[0].to_dense()

    def run_gradient_edit(self):
        if self.weight.grad is not None:
            if self.random.random() < 0.5:
                self.weight.grad.mul_(0.5)
            else:
                self.weight.grad = self.weight.grad / 3

    def run_freezing(self):
        self.model[self.random.choice(["item", "history"])].requires_grad_(self.random.random() < 0.7)

    def run_schedule(self):
        self.sparse_optimizer.param_groups[0]["lr"] = self.random.uniform(0, 0.05)

    def run_prefetch(self):
        output = None if self.prefetched_input is None else self.model.item(self.prefetched_input).detach()
        ids = self.choose_ids()
        self.prefetched_input = ids if self.is_local else self.model.item.prefetch(ids)
        return output

    def run_copy(self):
        return copy.deepcopy(self.model).history(self.choose_ids()).detach()

    def run_state_dict_edit(self):
        self.model.requires_grad_()
        saved, index = self.model.state_dict(), self.random.randrange(ROW_COUNT)
        entry = saved["item.weight"] = saved["history.weight"]
        self.random.choice([entry, entry[index], entry[index:, 1], entry.t()[:2]]).mul_(0.9).add_(0.01)
        entry[[index, 0]] = 0.5
        self.model.load_state_dict(saved)

    def run_state_dict_round_trip(self):
        for owner in (self.model, *self.list_optimizers()):
            owner.load_state_dict(owner.state_dict())

    def run_save(self):
        self.model.requires_grad_()
        owners, file = (self.model, self.sparse_optimizer, self.dense_optimizer), io.BytesIO()
        torch.save([owner.state_dict() for owner in owners], file)
        uses_snapshot = self.random.random() < 0.5 and not self.is_local
        if uses_snapshot:
            self.sparse_optimizer.flush()
            self.table.create_snapshot(snapshot_name := uuid.uuid4().hex)
            if self.snapshot_name:
                self.table.client.drop_table(self.snapshot_name)
            self.snapshot_name = snapshot_name

        def restore_checkpoint():
            if uses_snapshot:
                self.sparse_optimizer.flush()
                self.table.restore_snapshot(snapshot_name)
            owners = self.model, self.sparse_optimizer, self.dense_optimizer
            for owner, state_dict in zip(owners, torch.load(io.BytesIO(file.getvalue())), strict=True):
                owner.load_state_dict(state_dict)

        self.restore_checkpoint = restore_checkpoint

    def run_restore(self):
        self.model.requires_grad_()
        if self.restore_checkpoint:
            self.restore_checkpoint()

    def run_skipped_batch(self):
        self.run_backward()
        set_to_none = self.random.random() < 0.5
        self.dense_optimizer.zero_grad(set_to_none)
        if self.is_local and self.is_weight_shared:
            self.sparse_optimizer.zero_grad(set_to_none)
        self.model.head.bias.sum().backward()

    def run_dense_step_then_dense_pass(self):
        self.run_backward()
        self.dense_optimizer.step()
        (self.model if self.is_local and self.is_weight_shared else self.dense_optimizer).zero_grad()
        self.model.head.bias.sum().backward()

    def run_pickling(self):
        if not self.is_local:
            self.sparse_optimizer.flush()
        serialize = pickle.dumps if self.is_local else ForkingPickler.dumps
        parts = pickle.loads(serialize((self.model, self.sparse_optimizer, self.dense_optimizer)))
        self.model, self.sparse_optimizer, self.dense_optimizer = parts
        self.weight, self.prefetched_input = self.model.item.weight, None
        if not self.is_local:
            self.table = self.weight.table

    def run_second_order_gradient(self):
        self.model.requires_grad_()
        loss = self.model.head(self.model.item(self.choose_ids())).sin().sum()
        (gradient,) = torch.autograd.grad(loss, self.weight, create_graph=True)
        return torch.autograd.grad(loss + gradient.to_dense().square().sum(), self.model.head.weight)

    def run_direct_write(self):
        ids, rows = (
            self.choose_ids()[0].unique(),
            torch.full((DIM,), self.random.random(), dtype=torch.float64),
        )
        if self.is_local:
            self.weight.detach()[ids] = rows
        else:
            self.table.put(ids, rows.expand(len(ids), DIM))

    def run_unloaded_edit(self):
        entry = self.random.choice(
            [lambda: self.weight.data, lambda: self.model.state_dict()["item.weight"]]
        )()
        memory = self.random.choice([lambda: entry, lambda: entry.data, entry.numpy])()
        index = self.random.randrange(ROW_COUNT)
        if not self.is_local:
            memory[index] += 1
            with pytest.raises(batchstore.UnsupportedOperationError, match="changed in place"):
                self.model.history(ALL_IDS[None])

    def run_hooked_load(self):
        def reverse_rows(module, state_dict, *_):
            state_dict["weight"] = state_dict["weight"].flip(0)

        with self.model.requires_grad_().item._register_load_state_dict_pre_hook(
            reverse_rows, with_module=True
        ):
            self.model.item.load_state_dict(self.model.item.state_dict())

    def run_model_save(self):
        torch.save(self.model, file := io.BytesIO())
        self.run_training_step()
        return torch.load(io.BytesIO(file.getvalue()), weights_only=False).item(ALL_IDS).detach()

    def run_save_beside_unsaved_module(self):
        _module = (
            None if self.is_local else batchstore.torch.Embedding(self.table, freeze=False, save_rows=False)
        )
        self.run_save()

    def run_step_count_reset(self):
        state = self.sparse_optimizer.state.get(self.weight, {})
        if "step" in state:
            state["step"] = state["step"] * 0

    def run_step_count_reset_in_checkpoint(self):
        saved = copy.deepcopy(self.sparse_optimizer.state_dict())
        for state in saved["state"].values():
            if "step" in state:
                state["step"] = state["step"] * 0
        self.sparse_optimizer.load_state_dict(saved)

    def run_new_optimizer(self):
        saved = copy.deepcopy(self.sparse_optimizer.state_dict())
        if "sum" in saved["state"].get(0, {}):  # torch.distributed.checkpoint loads in place.
            self.sparse_optimizer = self.create_optimizer([self.weight], initial_accumulator_value=0.5)
            if (entry := self.sparse_optimizer.state_dict()["state"][0].get("sum")) is not None:
                saved["state"][0]["sum"] = entry.copy_(saved["state"][0]["sum"])
        else:
            self.sparse_optimizer = self.create_optimizer([self.weight])
        self.sparse_optimizer.load_state_dict(saved)

    def run_pickled_checkpoint(self):
        return pickle.loads(pickle.dumps(self.model)).item(ALL_IDS).detach()

    def compute_full_gradient(self):
        self.model.requires_grad_().zero_grad()
        self.model.item(ALL_IDS).sin().sum().backward()

    def run_optimizer_restart(self):
        """On the table, the new optimizer belongs to a new trainer."""
        self.compute_full_gradient()
        self.sparse_optimizer.step()
        self.run_pickling()
        options = {"lr_decay": 0} if "lr_decay" in self.sparse_optimizer.defaults else {}
        self.sparse_optimizer = self.create_optimizer([self.weight], **options)
        self.compute_full_gradient()
        if not self.is_local and self.sparse_optimizer.kind != "sgd":
            with pytest.raises(batchstore.UnsupportedOperationError, match="another optimizer"):
                self.sparse_optimizer.step()
            self.sparse_optimizer.load_state_dict(self.make_initial_state_dict())
        self.sparse_optimizer.step()

    def make_initial_state_dict(self):
        saved, value = (
            self.sparse_optimizer.state_dict(),
            self.sparse_optimizer.defaults.get("initial_accumulator_value", 0),
        )
        state = {
            name: 0 if name == "step" else torch.full_like(entry, value)
            for name, entry in saved["state"][0].items()
        }
        return saved | {"state": {0: state}}

    def run_lowered_step_without_saved_rows(self):
        self.compute_full_gradient()
        self.sparse_optimizer.step()
        if not self.is_local and self.sparse_optimizer.kind == "adam":
            module, optimizer = self.create_other_trainer(save_rows=False)
            saved = self.sparse_optimizer.state_dict()
            optimizer.load_state_dict(saved | {"state": {0: {"step": saved["state"][0]["step"]}}})
            optimizer.state[module.weight]["step"] -= 1
            module(ALL_IDS).sum().backward()
            with pytest.raises(batchstore.UnsupportedOperationError, match="was lowered"):
                optimizer.step()

    def create_other_trainer(self, **options):
        self.sparse_optimizer.flush()
        module = batchstore.torch.Embedding(pickle.loads(pickle.dumps(self.table)), freeze=False, **options)
        defaults = self.sparse_optimizer.defaults
        return module, self.create_optimizer(
            module, **{key: defaults[key] for key in defaults.keys() & {"initial_accumulator_value"}}
        )

    def run_state_edit(self):
        """The next step stores the change."""
        self.compute_full_gradient()
        self.sparse_optimizer.step()
        state = self.sparse_optimizer.state.get(self.weight, {})
        for name in ("sum", self.random.choice(["exp_avg", "exp_avg_sq"])):
            if name in state:
                state[name][self.random.randrange(ROW_COUNT) :] = 0.5 + self.random.random()

    def run_coalesced_gradient_edit(self):
        self.compute_full_gradient()
        gradient = self.weight.grad.coalesce()
        gradient.values().mul_(-1)
        self.weight.grad = gradient

    def run_dtype_round_trip(self):
        """It uses a second weight, which stays in bfloat16 after the error."""
        if self.is_local:
            return self.weight.detach().bfloat16()
        module = batchstore.torch.Embedding(self.table).bfloat16()
        with pytest.raises(batchstore.UnsupportedOperationError, match="stay rounded"):
            module.float()
        return module(ALL_IDS)

    def run_alternating_optimizers(self):
        self.compute_full_gradient()
        (previous := self.sparse_optimizer).step()
        self.sparse_optimizer = self.create_optimizer([self.weight])
        self.sparse_optimizer.load_state_dict(
            self.random.choice([dict, copy.deepcopy])(previous.state_dict())
        )
        self.sparse_optimizer.step()
        if not self.is_local and previous.kind != "sgd":
            with pytest.raises(batchstore.UnsupportedOperationError, match="another optimizer"):
                previous.step()

    def get_observation(self):
        gradient = self.weight.grad
        return {
            "gradient": None if gradient is None else gradient.to_dense(),
            "rows": self.weight.detach().clone() if self.is_local else self.table.get(ALL_IDS),
            "head": copy.deepcopy(dict(self.model.head.state_dict())),
        }


OPERATIONS = [name for name in vars(Program) if name.startswith("run_")]
OPERATIONS += ["run_backward", "run_training_step", "run_one_optimizer"] * 2
if not IS_TORCH_2:
    OPERATIONS.remove("run_scaled_step")
FIRST_SEED = int(os.environ.get("BATCHSTORE_FIRST_PROGRAM", "0"))
SEEDS = range(FIRST_SEED, FIRST_SEED + int(os.environ.get("BATCHSTORE_PROGRAM_COUNT", "12")))


@pytest.mark.parametrize("seed", SEEDS)
def test_random_program_matches_torch(create_table, seed):
    table = create_table(ROW_COUNT, DIM, dtype="float64", unwritten_rows="random", initial_scale=1)
    programs = [Program(seed, table, is_local) for is_local in (True, False)]
    operations = random.Random(seed).choices(OPERATIONS, k=OPERATION_COUNT)
    with torch._dynamo.config.patch(recompile_limit=64) if IS_TORCH_2 else contextlib.nullcontext():
        for index, operation in enumerate(operations, 1):
            expected, actual = (
                {"result": getattr(program, operation)(), **program.get_observation()} for program in programs
            )
            assert_close(actual, expected, msg=lambda text, end=index: f"after {operations[:end]}: {text}")
    assert table.get_versioned(ALL_IDS).written.any() or "run_restore" in operations
