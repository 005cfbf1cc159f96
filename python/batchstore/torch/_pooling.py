"""Sums the bags of float32 rows on the CPU, in one thread.

torch's embedding_bag takes several times as long, and starts several OpenMP regions per table, each of
which waits for a thread that another process may have preempted. See journal/training-step.md.
"""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray

from batchstore import _native
from batchstore.errors import ArgumentTypeError, InvalidArgumentError
from batchstore.torch._version import is_compiling

Indices = NDArray[np.int64]


class Bags(NamedTuple):
    """Row sources[i] of `rows` belongs to bag targets[i]."""

    rows: torch.Tensor
    sources: Indices
    targets: Indices
    bag_count: int


def _materialize_rows(rows: torch.Tensor) -> torch.Tensor:
    """Returns a matrix on the CPU whose memory has the values of `rows`, each row contiguous.

    DLPack ignores a lazy negation, and exports a null pointer for a lazy zero tensor or a wrapper subclass.
    """
    rows = rows.detach()
    if type(rows) is torch.Tensor and rows.stride(1) == 1 and not (rows.is_neg() or rows._is_zerotensor()):
        return rows
    return torch.empty(rows.shape, dtype=rows.dtype, device="cpu").copy_(rows)


class _BagSums(torch.autograd.Function):
    """The gradient of each matrix is such a sum too, with the sources and targets exchanged."""

    @staticmethod
    def forward(ctx: Any, parts: Sequence[Bags], *matrices: torch.Tensor) -> torch.Tensor:
        ctx.transposed_parts = [(part.targets, part.sources, len(part.rows)) for part in parts]
        ctx.widths = [rows.shape[1] for rows in matrices]
        sums = matrices[0].new_empty(parts[0].bag_count, sum(ctx.widths))
        for part, rows, columns in zip(parts, matrices, sums.split(ctx.widths, 1), strict=True):
            _native.sum_rows(_materialize_rows(rows), part.sources, columns, part.targets)
        return sums

    @staticmethod
    def backward(ctx: Any, gradient: torch.Tensor) -> tuple[torch.Tensor | None, ...]:
        parts = zip(
            gradient.to_dense().split(ctx.widths, 1),
            ctx.transposed_parts,
            ctx.needs_input_grad[1:],
            strict=True,
        )
        return None, *(
            sum_bags([Bags(columns, *part)]) if is_needed else None for columns, part, is_needed in parts
        )


def sum_bags(parts: Sequence[Bags]) -> torch.Tensor:
    """Returns the sums of all parts side by side. They must have the same bag_count."""
    sums: torch.Tensor = _BagSums.apply(parts, *(part.rows for part in parts))
    return sums


def check_offsets(offsets: torch.Tensor | None, id_count: int) -> None:
    """torch checks only the first and last offsets, and can crash on others. Values on a GPU are not read."""
    if offsets is None or is_compiling():
        return
    if offsets.is_floating_point():
        raise ArgumentTypeError(f"offsets has dtype {offsets.dtype}; expected integers")
    if offsets.is_cpu and offsets.dim() == 1:
        bounds = np.append(offsets.numpy(), id_count)
        if bounds[0] != 0 or (bounds[1:] < bounds[:-1]).any():
            raise InvalidArgumentError(
                f"offsets is {bounds[:-1]}; expected values that start at 0, never decrease, "
                f"and do not exceed the id count {id_count}"
            )


def find_bags(
    rows: torch.Tensor, indices: torch.Tensor, offsets: torch.Tensor | None, has_last_offset: bool
) -> Bags | None:
    """Returns None if torch has to pool `rows`, or to decide what irregular arguments mean."""
    if is_compiling() or not (rows.is_cpu and rows.dtype == torch.float32):
        return None
    if offsets is None and indices.dim() == 2:
        bounds = np.arange(len(indices) + 1) * indices.shape[1]
    elif offsets is not None and indices.dim() == offsets.dim() == 1:
        check_offsets(offsets := offsets.cpu(), len(indices))
        bounds = offsets.long().numpy()
        bounds = bounds if has_last_offset else np.append(bounds, len(indices))
    else:
        return None
    sizes = bounds[1:] - bounds[:-1]
    if not len(sizes) or bounds[-1] != indices.numel():
        return None
    return Bags(rows, indices.numpy().ravel(), np.arange(len(sizes)).repeat(sizes), len(sizes))
