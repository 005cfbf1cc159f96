# An unused optimizer adopted a state that another had loaded

An independent tester (a model) found that an unused optimizer adopted a state that another loaded in place, in 9 of 20 trials: the owner superseded it only if a `WeakSet` listed it first. All adoptions now precede that.
A write of single rows also makes unused optimizers check their rows. Tests: `test_unused_optimizer*` in `test_optimizer_ownership.py`.

**Earlier bug of this kind:** [A new optimizer silently continued another one's state](bug-new-optimizer-continues-state.md).
