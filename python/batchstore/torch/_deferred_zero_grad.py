"""The zero_grad of a torch optimizer, as it applies to the weight of a table."""

import torch

from batchstore.errors import UnsupportedOperationError


class DeferredZeroGrad:
    """A torch optimizer's step and zero_grad may precede the table's step, as in a loop over both optimizers.

    Such a zero_grad takes effect after the table's step, or in the next backward pass.
    """

    def __init__(self) -> None:
        self.is_step_expected = False  # The table's optimizer has not used the gradient.
        self.has_dense_step = False  # A torch optimizer has stepped since the backward pass.
        self.is_requested = self._sets_to_none = False

    def request_zero_grad(self, set_to_none: bool) -> None:
        self.is_requested = True
        self._sets_to_none |= set_to_none

    def begin_backward(self, weight: torch.nn.Parameter) -> None:
        self.end_step(weight)
        self.is_step_expected = True

    def begin_step(self, weight: torch.nn.Parameter) -> None:
        """A zero_grad without a step may or may not skip the batch."""
        if self.is_requested and not self.has_dense_step and weight.has_gradient_rows():
            raise UnsupportedOperationError(
                f"a torch optimizer's zero_grad came before any step with the gradient of table "
                f"{weight.table.name!r}. Step the table first to apply that gradient, "
                "or call model.zero_grad() to discard it."
            )

    def keep_gradient(self) -> None:
        """A gradient that is assigned after zero_grad, or given to a GradScaler, is meant for the step."""
        self.has_dense_step |= self.is_requested

    def end_step(self, weight: torch.nn.Parameter) -> None:
        if self.is_requested and (gradient := weight.grad) is not None:
            weight.grad = None if self._sets_to_none else torch.zeros_like(gradient)
        self.is_step_expected = self.has_dense_step = self.is_requested = self._sets_to_none = False
