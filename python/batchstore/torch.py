"""Embedding modules whose weights are a batchstore table, and their optimizer."""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

from batchstore._arguments import convert_nonnegative
from batchstore._arrays import convert_ids
from batchstore.errors import ArgumentTypeError, InvalidArgumentError
from batchstore.future import Future
from batchstore.table import Table

try:
    import torch
    from torch.nn import functional
except ModuleNotFoundError as error:
    raise ModuleNotFoundError(f"batchstore.torch needs PyTorch (pip install torch): {error}") from error

__all__ = ["Embedding", "EmbeddingBag", "PrefetchedInput", "SparseSGD"]


@dataclass(frozen=True)
class PrefetchedInput:
    """The result of a module's prefetch. Pass it to the module instead of the ids."""

    table: Table
    unique_ids: torch.Tensor
    indices: torch.Tensor  # The input, as indices into unique_ids, on the input's device.
    future: Future


class _TableModule(torch.nn.Module):
    """Fetches the distinct rows of an input, on which torch's own kernels then compute."""

    def __init__(self, table: Table, padding_idx: int | None, freeze: bool) -> None:
        super().__init__()
        if "float" not in table.dtype:
            raise ArgumentTypeError(f"table {table.name!r} has dtype {table.dtype}; expected floating point")
        if padding_idx is not None and not -table.rows <= padding_idx < table.rows:
            raise InvalidArgumentError(
                f"padding_idx is {padding_idx}; expected [{-table.rows}, {table.rows})"
            )
        self.table = table
        self.num_embeddings = table.rows
        self.embedding_dim = table.dim
        self.padding_idx = None if padding_idx is None else padding_idx % table.rows
        self.freeze = freeze
        self._gradient: tuple[torch.Tensor, torch.Tensor] | None = None  # Distinct ids and their gradients.

    def extra_repr(self) -> str:
        return f"{self.table!r}, padding_idx={self.padding_idx}, freeze={self.freeze}"

    def prefetch(self, input: Any) -> PrefetchedInput:
        """Starts the lookup for a later forward call, which may miss the updates made in between."""
        ids = torch.from_numpy(convert_ids(input).copy())
        unique_ids, indices = torch.unique(ids, return_inverse=True)
        device = input.device if isinstance(input, torch.Tensor) else "cpu"
        return PrefetchedInput(self.table, unique_ids, indices.to(device), self.table.prefetch(unique_ids))

    def _fetch_weights(self, input: Any) -> tuple[torch.Tensor, torch.Tensor, int | None]:
        """Returns the indices, weights and padding index of an equivalent local embedding."""
        lookup = input if isinstance(input, PrefetchedInput) else self.prefetch(input)
        if lookup.table is not self.table:
            raise InvalidArgumentError(f"input was prefetched from another table handle than {self.table!r}")
        unique_ids = lookup.unique_ids
        weights = lookup.future.result().detach().to(lookup.indices.device)
        if not self.freeze and torch.is_grad_enabled():
            weights.requires_grad_().register_hook(
                lambda values: self._accumulate_gradient(unique_ids, values)
            )
        matches = [] if self.padding_idx is None else torch.nonzero(unique_ids == self.padding_idx)
        return lookup.indices, weights, int(matches[0]) if len(matches) else None

    def _accumulate_gradient(self, ids: torch.Tensor, values: torch.Tensor) -> None:
        values = values.detach().to("cpu", torch.promote_types(values.dtype, torch.float32), copy=True)
        if self._gradient is not None:
            ids, indices = torch.unique(torch.cat([self._gradient[0], ids]), return_inverse=True)
            summands = torch.cat([self._gradient[1], values])
            values = values.new_zeros(len(ids), self.embedding_dim).index_add_(0, indices, summands)
        self._gradient = (ids, values)

    def _apply_gradient(self, learning_rate: float) -> None:
        if self._gradient is None:
            return
        # Cleared first, so that repeating a failed step never applies a delta twice.
        (ids, values), self._gradient = self._gradient, None
        if self.padding_idx is not None:
            is_trained = ids != self.padding_idx
            ids, values = ids[is_trained], values[is_trained]
        self.table.add(ids, values.mul_(-learning_rate))


class Embedding(_TableModule):
    """Like torch.nn.Embedding.from_pretrained on the table's rows. SparseSGD trains it if freeze=False."""

    def __init__(self, table: Table, padding_idx: int | None = None, *, freeze: bool = True) -> None:
        super().__init__(table, padding_idx, freeze)

    def forward(self, input: torch.Tensor | PrefetchedInput) -> torch.Tensor:
        return functional.embedding(*self._fetch_weights(input))


class EmbeddingBag(_TableModule):
    """Like torch.nn.EmbeddingBag.from_pretrained on the table's rows. SparseSGD trains it if freeze=False."""

    def __init__(
        self,
        table: Table,
        mode: str = "mean",
        *,
        padding_idx: int | None = None,
        include_last_offset: bool = False,
        freeze: bool = True,
    ) -> None:
        super().__init__(table, padding_idx, freeze)
        if mode not in ("sum", "mean", "max"):
            raise InvalidArgumentError(f"mode is {mode!r}; expected one of sum, mean, max")
        self.mode = mode
        self.include_last_offset = include_last_offset

    def forward(
        self,
        input: torch.Tensor | PrefetchedInput,
        offsets: torch.Tensor | None = None,
        per_sample_weights: torch.Tensor | None = None,
    ) -> torch.Tensor:
        indices, weights, padding_index = self._fetch_weights(input)
        return functional.embedding_bag(
            indices,
            weights,
            offsets,
            mode=self.mode,
            per_sample_weights=per_sample_weights,
            include_last_offset=self.include_last_offset,
            padding_idx=padding_index,
        )


class SparseSGD:
    """Trains the batchstore modules in `model`. Use it beside the optimizer of the dense parameters."""

    def __init__(self, model: torch.nn.Module, lr: float) -> None:
        self.model = model
        self.lr = convert_nonnegative("lr", lr)
        if all(module.freeze for module in self._find_modules()):
            raise InvalidArgumentError("model contains no batchstore.torch module with freeze=False")

    def step(self) -> None:
        """Adds -lr * gradient to each row used since the last step, exactly once. Clears the gradients."""
        for module in self._find_modules():
            module._apply_gradient(self.lr)

    def zero_grad(self) -> None:
        for module in self._find_modules():
            module._gradient = None

    def _find_modules(self) -> Iterator[_TableModule]:
        return (module for module in self.model.modules() if isinstance(module, _TableModule))
