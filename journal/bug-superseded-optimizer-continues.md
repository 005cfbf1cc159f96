# An optimizer continued with a second one's state

An independent tester (a model) let a second optimizer step, and continued with the first: -0.7458 instead of -1.2685. After a load of an uncopied state dict, torch's two
also share `step`. A step or load now supersedes the weight's other optimizers, whose steps and state dicts raise until they load or the state is dropped, unless either has `continue_state=True`.
That also refuses an optimizer whose successor loaded an equal state and never stepped. Loading the state dict of a frozen module's new optimizer, which has no rows and reset only `step`, raises too.
Test: `test_optimizer_ownership.py`.

**Earlier bug of this kind:** [A new optimizer silently continued another one's state](bug-new-optimizer-continues-state.md).
