# A partial write of one optimizer's entry reset another's state

An independent tester (a model) found that `zero_()` on a second optimizer's entry reset the first's state silently unless every row had one. Any write that changes a row now supersedes the others.
A drop had also detached a program's reference to `optimizer.state[weight]`, so resetting `step` through it was lost. The next step or state dict now applies that assignment. Tests: `test_optimizer_ownership.py`.

**Earlier bug of this kind:** [A new optimizer silently continued another one's state](bug-new-optimizer-continues-state.md).
