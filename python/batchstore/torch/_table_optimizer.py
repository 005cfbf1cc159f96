"""What the optimizers of tables share. A step sends gradients, and each row's primary applies them."""

import contextlib
from collections.abc import Callable, Iterator
from typing import Any, ClassVar

import numpy as np
import torch
from numpy.typing import NDArray

from batchstore._arguments import convert_nonnegative
from batchstore.errors import (
    Error,
    InvalidArgumentError,
    NonFiniteError,
    OutcomeUnknownError,
    UnsupportedOperationError,
)
from batchstore.optimizer import OptimizerStep
from batchstore.table import Table
from batchstore.table_requests import Gradient
from batchstore.torch._distributed import (
    StepProgress,
    agree_on_gradients,
    announce_refused_step,
    find_process_group,
    wait_for_all_writes,
)
from batchstore.torch._gradient import RowGradient
from batchstore.torch._load_group import declare_load_group
from batchstore.torch._options import check_process_group, convert_flag
from batchstore.torch._pickling import HandleHolder
from batchstore.torch._version import disable_compilation
from batchstore.torch._weight import TableWeight

Group = dict[str, Any]

_NO_IDS = np.zeros(0, np.int64)


def _expand_module(parameters: Any) -> Any:
    if not isinstance(parameters, torch.nn.Module):
        return parameters
    weights = [parameter for parameter in parameters.parameters() if isinstance(parameter, TableWeight)]
    if not any(weight.requires_grad for weight in weights):
        raise InvalidArgumentError("model contains no batchstore.torch module with freeze=False")
    return weights


def list_weights(optimizer: torch.optim.Optimizer) -> list[tuple[Group, TableWeight]]:
    return [
        (group, parameter)
        for group in optimizer.param_groups
        for parameter in group["params"]
        if isinstance(parameter, TableWeight)
    ]


def _collect_gradients(weights: list[TableWeight]) -> dict[TableWeight, torch.Tensor]:
    gradients = {weight: gradient for weight in weights if (gradient := weight.grad) is not None}
    weights_by_table: dict[tuple[object, int], TableWeight] = {}
    for weight, gradient in gradients.items():
        table = weight.table
        if gradient.is_sparse and gradient.sparse_dim() != 1 and not gradient._nnz():
            gradient.sparse_resize_and_clear_(
                gradient.shape, 1, 1
            )  # zero_ of PyTorch 1.13 changes sparse_dim.
        if not gradient.is_sparse or gradient.sparse_dim() != 1:
            raise UnsupportedOperationError(
                f"the gradient of table {table.name!r} must be sparse in its rows only"
            )
        if weights_by_table.setdefault((table.client.cluster_file, table.creation_id), weight) is not weight:
            raise UnsupportedOperationError(
                f"two weights of table {table.name!r} have gradients, so a row would take two steps. Create "
                "their modules with freeze=False on one client, or assign the weight of one to the other."
            )
    return gradients


class TableOptimizer(HandleHolder, torch.optim.Optimizer):
    """`model` is a module, whose tables are trained, or weights of tables, or parameter groups of either.

    With `asynchronous`, step() returns once its writes are queued. Later lookups of the same client see
    them, and a later step() or flush() raises their error.
    With `stochastic_rounding`, 16-bit rows keep small updates.
    All ranks of `process_group` call step(), which applies their mean gradient once. With False, each applies
    its own. The default is the group of the DistributedDataParallel that holds the table. With several ranks
    and neither of those, step() raises.
    """

    kind: ClassVar[str]
    _process_group: Any = None

    def __init__(
        self,
        model: Any,
        defaults: Group,
        *,
        maximize: bool = False,
        stochastic_rounding: bool = False,
        asynchronous: bool = False,
        process_group: Any = None,
    ) -> None:
        self._process_group = check_process_group(process_group)
        options = {
            "maximize": maximize,
            "stochastic_rounding": stochastic_rounding,
            "asynchronous": asynchronous,
        }
        super().__init__(_expand_module(model), defaults | options)

    def __reduce_ex__(self, protocol: Any) -> Any:
        for _, weight in list_weights(self):
            weight.check_pickled_as_handle("an optimizer")
        return super().__reduce_ex__(protocol)

    def __getstate__(self) -> dict[str, Any]:
        options = {"_process_group": False} if self._process_group is False else {}
        return {**super().__getstate__(), **options}

    def __setstate__(self, state: dict[str, Any]) -> None:
        """Also runs in load_state_dict, whose groups lack some options if a torch optimizer saved them."""
        super().__setstate__(state)
        parameters = [parameter for group in self.param_groups for parameter in group["params"]]
        if any(parameter.numel() and not isinstance(parameter, TableWeight) for parameter in parameters):
            raise UnsupportedOperationError(
                "a deepcopy of a model has local weights; give it a torch optimizer"
            )
        # torch has added this default. In a group, it would be a key that earlier checkpoints lack.
        defaults = {name: value for name, value in self.defaults.items() if name != "differentiable"}
        for group, weight in list_weights(self):
            group.update(defaults | group)
            self._initialize_state(group, weight)

    def _initialize_state(self, group: Group, weight: TableWeight) -> None:
        weight.optimizers.add(self)
        self.state[weight].setdefault("step", 0)

    def add_param_group(self, param_group: Group) -> None:
        parameters = _expand_module(param_group["params"])
        parameters = [parameters] if isinstance(parameters, torch.Tensor) else list(parameters)
        self._validate_group(self.defaults | param_group)
        for entry in parameters:
            parameter = entry[1] if isinstance(entry, tuple) else entry  # From named_parameters().
            if isinstance(parameter, TableWeight):
                parameter.optimizers.add(self)
            elif isinstance(parameter, torch.Tensor) and parameter.numel():
                raise InvalidArgumentError(
                    f"{type(self).__name__} trains only tables, but got a parameter of shape "
                    f"{tuple(parameter.shape)}. Pass the model, and train the rest with a torch optimizer."
                )
        super().add_param_group(param_group | {"params": parameters})
        for group, weight in list_weights(self):
            if group is self.param_groups[-1]:
                self._initialize_state(group, weight)

    @property
    def _step_supports_amp_scaling(self) -> bool:
        """GradScaler.step reads this. It may have skipped the torch optimizer that called zero_grad."""
        for _, weight in list_weights(self):
            if weight.deferred_zero_grad:
                weight.deferred_zero_grad.keep_gradient()
        return False

    def flush(self) -> None:
        """Waits for the asynchronous steps, and raises their error unless an earlier call has."""
        for client in {weight.table.client for _, weight in list_weights(self)}:
            client.flush()

    @disable_compilation
    def step(self, closure: Callable[[], Any] | None = None) -> Any:
        """Updates each row that has a gradient, exactly once. Writes nothing if one is not finite."""
        with torch.enable_grad():
            loss = None if closure is None else closure()
        for group in self.param_groups:
            self._validate_group(group)
        with torch.no_grad(), torch._C.DisableTorchFunction():
            self._write_gradients(list_weights(self))
        return loss

    def _validate_group(self, group: Group) -> None:
        convert_nonnegative(
            "lr", float(group["lr"]) if isinstance(group["lr"], torch.Tensor) else group["lr"]
        )
        for option in ("maximize", "stochastic_rounding", "asynchronous"):
            convert_flag(option, group[option])
        for option in ("momentum", "weight_decay"):  # They would change rows that have no gradient.
            if group.get(option):
                raise InvalidArgumentError(f"{option} is {group[option]}; tables support only 0")

    def _get_counts(self, weight: TableWeight) -> Group:
        """Returns the dict with the entry "step"."""
        counts: Group = self.state[weight]
        return counts

    def _prepare_step(self, group: Group, weight: TableWeight, ids: NDArray[np.int64]) -> None:
        """Runs on all ranks before any of them writes. `ids` are those of this rank's gradient."""
        weight.check_copies(ids)
        if isinstance(gradient := weight.grad, RowGradient):
            gradient.check_coalesced_copies(weight.table.name)
        if weight.deferred_zero_grad:
            weight.deferred_zero_grad.begin_step(weight)
        if len(ids):
            weight.ownership.check_writer(weight.table.name)

    def _record_step(self, weight: TableWeight, ids: NDArray[np.int64]) -> None:
        weight.record_step(ids)

    def _get_step_options(self, group: Group, step_number: int) -> Group:
        """Returns the fields of OptimizerStep that depend on the optimizer."""
        return {"learning_rate": float(group["lr"])}

    def _open_state(self, weight: TableWeight) -> Table | None:
        return None

    def _find_process_groups(self, weights: list[TableWeight]) -> dict[TableWeight, Any]:
        """Omits the weights that this rank trains independently."""
        return {
            weight: group
            for weight in weights
            if weight.requires_grad or weight.grad is not None
            if (group := find_process_group(weight) if self._process_group is None else self._process_group)
        }

    def _describe_next_step(self, group: Group, weight: TableWeight) -> str:
        options = self._get_step_options(group, int(self._get_counts(weight).get("step", 0)) + 1)
        values = {name: float(value) for name, value in options.items()}
        return f"{self.kind} with {values} and maximize={bool(group['maximize'])}"

    def _count_step(self, group: Group, weight: TableWeight) -> OptimizerStep:
        state = self._get_counts(weight)
        state["step"] = int(state.get("step", 0)) + 1
        options = self._get_step_options(group, state["step"])
        return OptimizerStep(self.kind, stochastic_rounding=group["stochastic_rounding"], **options)

    def _send_writes(self, client: Any, writes: list[Gradient], is_queued: bool) -> None:
        (client.enqueue_writes if is_queued else client.write_many)(writes)

    @contextlib.contextmanager
    def _track_step(self, ids_by_weight: dict[TableWeight, NDArray[np.int64]]) -> Iterator[StepProgress]:
        """Records the step afterwards. One that fails without writing is not counted."""
        progress = StepProgress()
        counts = {weight: self._get_counts(weight).get("step", 0) for weight in ids_by_weight}
        try:
            yield progress
        except BaseException:
            if not progress.may_have_written:
                for weight, count in counts.items():
                    self._get_counts(weight)["step"] = count
                ids_by_weight = {}
            raise
        finally:
            for weight, ids in ids_by_weight.items():
                self._record_step(weight, ids)

    def _write_gradients(self, entries: list[tuple[Group, TableWeight]]) -> None:
        weights = [weight for _, weight in entries]
        sparse_gradients = _collect_gradients(weights)
        process_groups = self._find_process_groups(weights)
        devices: dict[Any, torch.device] = {}
        for weight, process_group in process_groups.items():
            devices.setdefault(process_group, weight.device)
        try:
            for group, weight in entries:
                gradient = sparse_gradients.get(weight)
                ids = _NO_IDS if gradient is None else gradient._indices()[0].to("cpu", copy=True).numpy()
                # A step loads the entries of `state` that the program has changed.
                with declare_load_group(process_groups.get(weight, self._process_group)):
                    self._prepare_step(group, weight, ids)
        except Exception:
            if devices:  # The other ranks raise in the first group's collective.
                announce_refused_step(*next(iter(devices.items())))
            raise
        for process_group in devices:
            shared = [entry for entry in entries if process_groups.get(entry[1]) is process_group]
            options = "; ".join(self._describe_next_step(*entry) for entry in shared)
            agree_on_gradients([weight for _, weight in shared], process_group, options)
        gradients = _copy_gradients_to_host(_collect_gradients(weights) if devices else sparse_gradients)
        calls: dict[tuple[Any, bool], list[Gradient]] = {}
        with contextlib.ExitStack() as stack:
            progress = stack.enter_context(
                self._track_step({key: ids for key, (ids, _) in gradients.items()})
            )
            for process_group, device in devices.items():
                stack.enter_context(wait_for_all_writes(process_group, device, progress))
            for group, weight in entries:
                if weight not in gradients:
                    continue
                ids, values = gradients[weight]
                if process_group := process_groups.get(weight):
                    share = slice(process_group.rank(), None, process_group.size())
                    ids, values = ids[share], values[share]
                if group["maximize"]:
                    values = -values
                write = Gradient(
                    weight.table, ids, values, self._count_step(group, weight), self._open_state(weight)
                )
                calls.setdefault((weight.table.client, group["asynchronous"] and not devices), []).append(
                    write
                )
            for (client, is_queued), writes in calls.items():
                had_written = progress.may_have_written
                progress.may_have_written |= any(np.size(write.ids) for write in writes)
                try:
                    self._send_writes(client, writes, is_queued)
                except Error as error:
                    if is_queued or _has_written_nothing(error):
                        progress.may_have_written = had_written
                    raise


def _has_written_nothing(error: Error) -> bool:
    return not isinstance(error, OutcomeUnknownError) and (error.versions is None or not error.versions.any())


def _copy_gradients_to_host(
    gradients: dict[TableWeight, torch.Tensor],
) -> dict[TableWeight, tuple[NDArray[np.int64], NDArray[Any]]]:
    """Returns the ids and finite values of each gradient. Copies from a GPU share one wait.

    Values on the CPU are not copied. After Tensor.numpy, unlike DLPack, torch could not resize them.
    """
    copies = []
    for gradient in gradients.values():
        dtype = torch.float64 if gradient.dtype == torch.float64 else torch.float32
        ids = gradient._indices().to("cpu", non_blocking=gradient.is_cuda, copy=True)
        copies.append((ids, gradient._values().to("cpu", dtype, non_blocking=gradient.is_cuda)))
    for device in {gradient.device for gradient in gradients.values() if gradient.is_cuda}:
        torch.cuda.current_stream(device).synchronize()
    arrays = {}
    for weight, (ids, values) in zip(gradients, copies, strict=True):
        arrays[weight] = _, value_array = ids.numpy()[0], np.from_dlpack(values.detach())
        if not np.isfinite(value_array).all():
            raise NonFiniteError(
                f"the gradient of table {weight.table.name!r} is not finite; nothing was written"
            )
    return arrays
