"""The parameters of an optimizer step that a row's primary applies."""

from dataclasses import dataclass
from functools import lru_cache

from batchstore import _native
from batchstore._arguments import convert_real, convert_unsigned, find_member


@dataclass(frozen=True)
class OptimizerStep:
    """`kind` is "sgd", "adagrad", "row_wise_adagrad" or "adam". docs/training.md has the formulas."""

    kind: str
    learning_rate: float
    epsilon: float = 1e-8
    initial_accumulator: float = 0.0
    beta1: float = 0.9
    beta2: float = 0.999
    step_number: int = 1
    stochastic_rounding: bool = False


@lru_cache(maxsize=16)  # The tables of one call usually have equal steps.
def convert_step(step: OptimizerStep) -> _native.OptimizerStep:
    return _native.OptimizerStep(
        find_member("kind", step.kind, _native.OptimizerKind),
        convert_real("learning_rate", step.learning_rate),
        convert_real("epsilon", step.epsilon),
        convert_real("initial_accumulator", step.initial_accumulator),
        convert_real("beta1", step.beta1),
        convert_real("beta2", step.beta2),
        convert_unsigned("step_number", step.step_number),
        bool(step.stochastic_rounding),
    )
