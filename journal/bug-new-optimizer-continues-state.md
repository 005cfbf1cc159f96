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
- **Open:** A superseded optimizer cannot be loaded in place, as by `torch.distributed.checkpoint`, because its `state_dict` raises. At that call, a load cannot be told from a save of the other's state. Test: `test_remaining_differences.py`.
- **An assigned step:** Raising a new optimizer's `step` adopted the stored state. That now also needs a write of one of its entries, as every load in place makes. A program that resumes by assigning `step` alone needs `continue_state=True`.
  Tests: `test_assigned_step_does_not_adopt_the_stored_state` and the next one.
- **Open:** With `save_rows=False`, a loader that works in place assigns only `step`. Refusing that too failed such a resume, in `test_training_continues_after_the_conversion`. Test: `test_remaining_differences.py`.

**Later bugs of this kind:**

- [A reset optimizer continued its state](bug-reset-optimizer-continues-state.md)
- [An optimizer continued with a second one's state](bug-superseded-optimizer-continues.md)
- [Scaling a new optimizer's entry adopted the stored state](bug-scaled-entry-adopts-state.md)
- [A partial write of one optimizer's entry reset another's state](bug-partial-write-resets-other-optimizer.md)
- [An unused optimizer adopted a state that another had loaded](bug-unused-optimizer-adopts-loaded-state.md)
- [A reference to an optimizer's `step` stopped working after drops](bug-step-reference-after-drops.md)
- [Two optimizers share their entries](bug-optimizers-share-entries.md)
