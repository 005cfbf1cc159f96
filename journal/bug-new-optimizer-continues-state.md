# A new optimizer silently continued another one's state

- **Found by:** an earlier promise check, after which it was only documented; an independent tester (a model) reproduced it.
- **Symptom:** A second Adagrad with `lr_decay` stored -3.18: neither the -4.22 of a new torch optimizer nor the -2.52 of a continued one.
- **Cause:** The sums belong to the table, and the count to the optimizer.
- **Fix:** A first step without a load raises if it finds a stored state, and the weight had another optimizer or `lr_decay` is set. It reads the rows
  of its gradient and of the weight's last step. Raising for every stored state was rejected, because independent trainers share one. With several
  ranks, all raise.
- **Cost:** Such programs must load, drop the state or pass `continue_state=True`.
- **Test:** `tests/python/pytorch/test_optimizer_resumption.py`, `test_second_optimizer_of_a_weight_must_choose_its_state` and
  `test_lr_decay_does_not_restart_on_a_stored_state`.
- **Second fix:** The first optimizer of a new module still continued silently: -1.71 instead of -2. Now an optimizer notes at its creation whether the state exists. If so,
  and until it loads one, it reads each row's state before its first step on that row, and raises unless it is zero. Raising for the mere existence was rejected, because
  another rank's initial checkpoint creates an empty state. Trainers that were all created before the state share it as before.
  It costs one catalog read per table and optimizer, and one lookup per step on a state that existed but was empty. An independent trainer that starts late needs `continue_state=True`.
  Test: `test_optimizer_of_a_new_trainer_starts_from_zeros_or_raises`.
- **Resets:** An independent tester (a model) reset an optimizer by loading a new one's state dict, or by clearing `state`, and got -0.2227 instead of -0.1284. A cleared state
  now counts as a new optimizer. A new optimizer's entries raise where they would show another's state, and pass its check on to an optimizer that adopts them.
  Test: `test_reset_optimizer_starts_from_zeros_or_raises`.
- **The earlier optimizer:** An independent tester (a model) let a second optimizer step, and continued with the first: -0.7458 instead of -1.2685. After a load of an uncopied state dict, torch's two
  also share `step`. A step or load now supersedes the weight's other optimizers, whose steps and state dicts raise until they load or the state is dropped, unless either has `continue_state=True`.
  That also refuses an optimizer whose successor loaded an equal state and never stepped. Loading the state dict of a frozen module's new optimizer, which has no rows and reset only `step`, raises too.
  Test: `test_optimizer_ownership.py`.
- **In place:** The same tester found that `mul_` of a new optimizer's entry adopted the stored state, and that a cleared optimizer raised even after the drop that its error advises. The former now raises,
  and a drop initializes the latter. Tests: `test_scaled_entry_*` and `test_cleared_optimizer_*` in that file.
- **Partial writes and drops:** An independent tester (a model) found that `zero_()` on a second optimizer's entry reset the first's state silently unless every row had one. Any write that changes a row now supersedes the others.
  A drop had also detached a program's reference to `optimizer.state[weight]`, so resetting `step` through it was lost. The next step or state dict now applies that assignment. Tests: the last two in that file.
- **Open:** A superseded optimizer cannot be loaded in place, as by `torch.distributed.checkpoint`, because its `state_dict` raises. At that call, a load cannot be told from a save of the other's state. Test: `test_remaining_differences.py`.
- **An assigned step:** Raising a new optimizer's `step` adopted the stored state. That now also needs a write of one of its entries, as every load in place makes. A program that resumes by assigning `step` alone needs `continue_state=True`.
  Tests: `test_assigned_step_does_not_adopt_the_stored_state` and the next one.
- **Open:** With `save_rows=False`, a loader that works in place assigns only `step`. Refusing that too failed such a resume, in `test_training_continues_after_the_conversion`. Test: `test_remaining_differences.py`.
- **Order of notification:** An independent tester (a model) found that an unused optimizer adopted a state that another loaded in place, in 9 of 20 trials: the owner superseded it only if a `WeakSet` listed it first. All adoptions now precede that.
  A write of single rows also makes unused optimizers check their rows. Tests: `test_unused_optimizer*` in `test_optimizer_ownership.py`.
- **Several drops:** The same tester found that `step` could be reset through an earlier reference after only one drop, and not be read through it. Each step now synchronizes it in all earlier dicts. Test: `test_step_of_entries_from_before_several_drops_follows_training`.
