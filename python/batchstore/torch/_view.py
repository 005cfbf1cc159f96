"""Tensors that alias a table, as the entries of a state dict alias local parameters."""

import itertools
import math
from typing import Any

import torch
from torch.utils._pytree import tree_flatten, tree_map

from batchstore.errors import UnsupportedOperationError
from batchstore.torch._matrix import ReinterpretedMatrix, StateMatrix, TableMatrix, find_changed_rows
from batchstore.torch._raw_copy import RawCopy
from batchstore.torch._replica import fetch_changes
from batchstore.torch._version import (
    count_ranks,
    find_method_call,
    forbid_data_access,
    is_in_safetensors_save,
)

_OVERWRITING_OPERATORS = ("copy_", "fill_", "zero_")  # Their results do not depend on the old elements.


def _list_written_views(func: Any, args: tuple[Any, ...], kwargs: dict[str, Any]) -> list["TableView"]:
    parameters = func._schema.arguments
    arguments = dict(zip((parameter.name for parameter in parameters), args, strict=False)) | kwargs
    written = [
        arguments.get(each.name) for each in parameters if each.alias_info and each.alias_info.is_write
    ]
    return [value for value in tree_flatten(written)[0] if isinstance(value, TableView)]


def _is_view_operator(func: Any) -> bool:
    parameters = func._schema.arguments
    return bool(parameters and parameters[0].alias_info and not parameters[0].alias_info.is_write)


class TableView(torch.Tensor):
    """A strided view of a TableMatrix. It holds no elements: each operation reads the rows that it spans.

    An in-place operation stores the rows that it changes. Copies, pickled ones included, are plain tensors.
    """

    __torch_function__ = torch._C._disabled_torch_function_impl

    def __new__(cls, matrix: TableMatrix, device: torch.device, layout: torch.Tensor | None = None) -> Any:
        """`layout` has the shape, strides and offset within `matrix`. The default is all of it."""
        layout = torch.empty(matrix.shape, device="meta") if layout is None else layout
        with torch.inference_mode(False):
            return torch.Tensor._make_wrapper_subclass(
                cls, layout.shape, layout.stride(), layout.storage_offset(), dtype=matrix.dtype, device=device
            )

    def __init__(self, matrix: TableMatrix, *_: object) -> None:
        forbid_data_access(self, "a view of a batchstore table has no memory; assign its clone() to .data")
        self._matrix = matrix
        self._buffer: tuple[torch.Tensor, RawCopy] | None = None  # Of the rows that it spans.

    def __repr__(self) -> str:
        matrix = self._matrix
        return f"TableView({matrix.part_name} of {matrix.weight.table!r}, shape={tuple(self.shape)})"

    def __copy__(self) -> torch.Tensor:
        return self.detach()

    def __deepcopy__(self, memo: object) -> torch.Tensor:
        return self.clone()

    def __reduce_ex__(self, protocol: Any) -> Any:
        weight = self._matrix.weight
        weight.raw_copies.check_unmodified()
        try:
            elements = self._read_elements()
        except UnsupportedOperationError:
            if weight.requires_grad or weight.save_rows or not self._is_whole():
                raise
            elements = torch.tensor(self._matrix.make_reference(), device="cpu")
        return elements.__reduce_ex__(protocol)

    @property
    def data(self) -> torch.Tensor:
        return self.detach()

    @data.setter
    def data(self, _: torch.Tensor) -> None:
        raise self._matrix.weight.make_error("assignment to .data")

    def to(self, *arguments: Any, **options: Any) -> torch.Tensor:
        """Optimizer state stays a view when it follows its weight. Any other move, or a cast, copies it."""
        if not isinstance(self._matrix, StateMatrix):
            return super().to(*arguments, **options)
        is_copy = options.pop("copy", False)
        device, dtype, *_ = torch._C._nn._parse_to(*arguments, **options)
        # A torch optimizer casts the state that it loads, and must not train the table's.
        is_loaded = dtype is not None and find_method_call(torch.optim.Optimizer, "load_state_dict")
        if is_copy or is_loaded or dtype not in (None, self.dtype):
            return self._read_elements().to(device or self.device, dtype, copy=not self._is_whole())
        device = torch.empty(0, device=device or self.device).device  # With its index.
        if device != self.device and device == self._matrix.weight.device:
            return TableView(self._matrix, device, self._make_layout())
        return super().to(device)

    # These bypass __torch_dispatch__. Serializers such as safetensors call them.

    def data_ptr(self) -> int:
        return int(self._get_buffer().data_ptr())

    def untyped_storage(self) -> Any:
        return self._get_buffer().untyped_storage()

    def storage(self) -> Any:
        return self._get_buffer().storage()

    def share_memory_(self) -> "TableView":
        """The table is shared already. A forked child may now write its rows."""
        if not isinstance(self._matrix, StateMatrix):
            self._matrix.weight.share_memory_()
        return self

    def tolist(self) -> Any:
        return self._read_elements().tolist()

    def numpy(self, *, force: bool = False) -> Any:
        self._matrix.weight.raw_copies.wait_for_queued_writes()
        with torch.inference_mode(False):  # Later writes update the rows in place.
            rows, _ = self._export_rows(self._read_rows())
        array = self._select_elements(rows).numpy()
        array.flags.writeable = False  # A write would not reach the table.
        return array

    def __dlpack__(self, *arguments: Any, **options: Any) -> Any:
        if not options.get("copy"):
            raise UnsupportedOperationError(
                f"DLPack cannot share the memory of table {self._matrix.weight.table.name!r}; use a clone()"
            )
        return self.clone().__dlpack__(*arguments, **options)

    def is_alias_of(self, other: torch.Tensor) -> bool:
        return (
            isinstance(other, TableView)
            and self._matrix.get_identity() == other._matrix.get_identity()
            and self.get_initial_value() == other.get_initial_value()
            and (self.shape, self.stride(), self.storage_offset())
            == (other.shape, other.stride(), other.storage_offset())
        )

    def get_initial_value(self) -> float:
        """Returns what this view adds to each stored element."""
        return self._matrix.initial_value if isinstance(self._matrix, StateMatrix) else 0

    def is_view_of(self, weight: torch.Tensor) -> bool:
        """Whether it shows the rows or the optimizer state of `weight`."""
        return self._matrix.weight is weight

    def check_source(self, key: str, entry: torch.Tensor) -> bool:
        """Raises unless the state dict's `entry` can restore this view. Returns whether it has rows."""
        weight = self._matrix.weight
        if isinstance(entry, type(weight)):
            raise UnsupportedOperationError(f"{key} was saved with keep_vars=True, and so without its rows")
        if entry.dtype == torch.int64 and entry.shape == (2,):
            if weight.save_rows is not False and entry.tolist() != self._matrix.make_reference():
                raise UnsupportedOperationError(
                    f"{key} was saved without its rows, so it cannot restore table {weight.table.name!r}. "
                    "Restore a snapshot of the table, and create its module with save_rows=False."
                )
            return False
        if entry.shape != self.shape:
            raise UnsupportedOperationError(
                f"size mismatch for {key}: it has shape {tuple(entry.shape)}; "
                f"the module of table {weight.table.name!r} has {tuple(self.shape)}"
            )
        return True

    def _is_whole(self) -> bool:
        return bool(self.shape == self._matrix.shape and self.is_contiguous())

    def _make_layout(self) -> torch.Tensor:
        whole = torch.empty(math.prod(self._matrix.shape), dtype=self.dtype, device="meta")
        return whole.as_strided(self.shape, self.stride(), self.storage_offset())

    def _make_view(self, func: Any, layout: torch.Tensor) -> "TableView":
        """`layout` is the result of the view operator `func` on this view's layout."""
        if layout.is_conj() or layout.is_neg():
            raise self._matrix.weight.make_error(str(func))
        is_reinterpreted = layout.dtype != self.dtype
        matrix = ReinterpretedMatrix(self._matrix, layout.dtype) if is_reinterpreted else self._matrix
        return TableView(matrix, self.device, layout)

    def _get_id_range(self) -> range:
        """Returns the ids from that of the first element to that of the last."""
        extent = sum((size - 1) * stride for size, stride in zip(self.shape, self.stride(), strict=True))
        first_id, last_id = ((self.storage_offset() + each) // self._matrix.shape[1] for each in (0, extent))
        return range(first_id, last_id + 1 if self.numel() else first_id)

    def _shares_rows_with(self, other: "TableView") -> bool:
        ids, other_ids = self._get_id_range(), other._get_id_range()
        is_overlapping = max(ids.start, other_ids.start) < min(ids.stop, other_ids.stop)
        return is_overlapping and self._matrix.get_identity() == other._matrix.get_identity()

    def _read_rows(self, is_operand: bool = True) -> torch.Tensor:
        """`is_operand` means that the program may compute new rows from them."""
        if self.requires_grad:
            raise self._matrix.weight.make_error("a differentiable operation")
        if is_operand:
            self._matrix.weight.collective_counts.record_view_read(self._matrix.part_name)
        ids = self._get_id_range()
        rows = self._matrix.read_rows(ids.start, len(ids))
        if is_operand:
            self._matrix.check_not_inherited(ids.start, rows)
            self._check_replica()
        return rows

    def _check_replica(self) -> None:
        fetch_changes([replica := self._matrix.weight.replica])
        replica.check_rows(self._matrix)

    def _select_elements(self, rows: torch.Tensor) -> torch.Tensor:
        return rows.as_strided(self.shape, self.stride(), self.storage_offset() % self._matrix.shape[1])

    def _read_elements(self) -> torch.Tensor:
        return self._select_elements(self._read_rows())

    def _export_rows(self, rows: torch.Tensor) -> tuple[torch.Tensor, RawCopy]:
        return self._matrix.weight.raw_copies.export_rows(self._matrix, self._get_id_range().start, rows)

    def _get_buffer(self) -> torch.Tensor:
        """Returns a copy whose address is valid for the life of this view. Each call reads the rows again."""
        with torch.inference_mode(False):
            if self._buffer is None:
                self._matrix.weight.raw_copies.wait_for_queued_writes()
                self._buffer = self._export_rows(self._read_rows(is_operand=False).to(self.device))
            else:
                copy = self._buffer[1]
                copy.refresh_rows()
                self._matrix.weight.raw_copies.check_unmodified()
                copy.is_verified = False
        if self._matrix.weight.replica.log and is_in_safetensors_save():
            self._check_replica()
        return self._select_elements(self._buffer[0])

    @classmethod
    def __torch_dispatch__(cls, func: Any, types: Any, args: tuple[Any, ...] = (), kwargs: Any = None) -> Any:
        kwargs, name, first = kwargs or {}, func.overloadpacket.__name__, args[0]
        if (result := func.decompose(*args, **kwargs)) is not NotImplemented:
            return result
        # Collectives do not declare what they write, and set_ would alias a copy.
        if func.namespace != "aten" or name == "set_":
            view = next(value for value in tree_flatten((args, kwargs))[0] if isinstance(value, cls))
            raise view._matrix.weight.make_error(str(func))
        if isinstance(first, cls):
            if _is_view_operator(func):
                layouts = func(first._make_layout(), *args[1:], **kwargs)
                return tree_map(lambda layout: first._make_view(func, layout), layouts)
            if name.startswith("new_") or name.endswith("_like"):
                return func(
                    torch.empty((), dtype=first.dtype, device=first.device).expand(first.shape),
                    *args[1:],
                    **kwargs,
                )
            if name in ("_to_copy", "clone") and first._is_whole():
                return first._read_elements().to(kwargs.get("device") or first.device, kwargs.get("dtype"))
        written_views = _list_written_views(func, args, kwargs)
        for view in written_views:
            if not view._matrix.is_writable or torch.Tag.inplace_view in func.tags:
                raise view._matrix.weight.make_error(str(func))
        for view, other in itertools.combinations(written_views, 2):
            if view._shares_rows_with(other):  # Each is computed on its own copy of the rows.
                raise UnsupportedOperationError(
                    f"{func} writes two tensors that share rows of table {view._matrix.weight.table.name!r}; "
                    "write them in separate calls"
                )
        if written_views and name not in _OVERWRITING_OPERATORS and count_ranks() > 1:
            table = written_views[0]._matrix.weight.table
            raise UnsupportedOperationError(
                f"each rank would apply {func} to the one table {table.name!r}; "
                "compute the new rows on a clone, and store them with copy_ after a barrier"
            )
        for view in written_views:
            if view._matrix.inherited_state:
                view._matrix.inherited_state.has_written_entry = True
        if name == "copy_" and written_views and first._is_whole():
            return first._overwrite_rows(args[1])
        return cls._run_on_copies(func, args, kwargs, written_views)

    def _overwrite_rows(self, source: torch.Tensor) -> torch.Tensor:
        """Unlike other operations, needs neither a copy of the table nor rows that can be read."""
        if isinstance(source, TableView):
            source._matrix.check_not_replaced()
        if not self.is_alias_of(source):
            rows = source._read_elements() if isinstance(source, TableView) else source.detach()
            self._matrix.write_rows(torch.arange(len(self), device="cpu"), rows.expand(self.shape))
        return self

    @classmethod
    def _run_on_copies(
        cls, func: Any, args: tuple[Any, ...], kwargs: dict[str, Any], written_views: list["TableView"]
    ) -> Any:
        views = {id(value): value for value in tree_flatten((args, kwargs))[0] if isinstance(value, cls)}
        written_keys = set(map(id, written_views))
        rows = {key: view._read_rows(key not in written_keys).to(view.device) for key, view in views.items()}
        for view in () if func.overloadpacket.__name__ in _OVERWRITING_OPERATORS else written_views:
            view._matrix.check_not_inherited(view._get_id_range().start, rows[id(view)].cpu())
        for view in written_views:
            if view.numel() < rows[id(view)].numel():
                view._matrix.weight.replica.check_before_column_write(view._matrix)
        old_rows = {id(view): rows[id(view)].to("cpu", copy=True) for view in written_views}
        copies = {key: view._select_elements(rows[key]) for key, view in views.items()}
        args, kwargs = tree_map(lambda value: copies.get(id(value), value), (args, kwargs))
        result = func(*args, **kwargs)
        for key, old_view_rows in old_rows.items():
            new_rows = rows[key].cpu()
            indices = find_changed_rows(old_view_rows, new_rows).nonzero()[:, 0]
            ids = torch.arange(len(new_rows), device="cpu") + views[key]._get_id_range().start
            views[key]._matrix.write_rows(ids[indices], new_rows[indices])
            views[key]._matrix.expect_rows(ids, new_rows)  # Another rank may have changed the others.
            if count_ranks() > 1:
                views[key]._matrix.weight.record_write(ids.numpy())
        originals = {id(copies[key]): views[key] for key in old_rows}
        return tree_map(lambda value: originals.get(id(value), value), result)
