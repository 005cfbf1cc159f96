# A reset optimizer continued its state

An independent tester (a model) reset an optimizer by loading a new one's state dict, or by clearing `state`, and got -0.2227 instead of -0.1284. A cleared state
now counts as a new optimizer. A new optimizer's entries raise where they would show another's state, and pass its check on to an optimizer that adopts them.
Test: `test_reset_optimizer_starts_from_zeros_or_raises`.

**Earlier bug of this kind:** [A new optimizer silently continued another one's state](bug-new-optimizer-continues-state.md).
