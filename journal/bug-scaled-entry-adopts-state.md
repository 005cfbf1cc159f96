# Scaling a new optimizer's entry adopted the stored state

An independent tester (a model) found that `mul_` of a new optimizer's entry adopted the stored state, and that a cleared optimizer raised even after the drop that its error advises. The former now raises,
and a drop initializes the latter. Tests: `test_scaled_entry_*` and `test_cleared_optimizer_*` in `test_optimizer_ownership.py`.

**Earlier bug of this kind:** [A new optimizer silently continued another one's state](bug-new-optimizer-continues-state.md).
