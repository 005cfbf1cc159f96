# An optimizer's earlier state dict showed a later load

- **Found by:** a developer (a model), in a comparison with torch.
- **Symptom:** After `old = optimizer.state_dict()` and a load of another state, `old` had the loaded values, so loading `old` restored nothing.
- **Cause:** A torch optimizer's load replaces its tensors, whereas a table's state is overwritten in place.
- **Fix:** The load marks the optimizer's earlier views of each overwritten entry. They raise when used, and their raw memory keeps its values.
- **Cost:** A program must `deepcopy` a state dict that it uses after a load.
- **Test:** `tests/python/pytorch/test_optimizer_resumption.py`, `test_state_dict_from_before_a_load_does_not_show_the_loaded_state`.
- **Related:** An independent tester (a model) found the same for a module's state dict after `assign=True` or a cast, and for `SparseAdam`'s from before its first step.
  Those views now raise after the next write. A cast of a state entry to its own dtype was a copy, and is now an alias. Tests: `test_state_dict_does_not_follow_a_replaced_weight`,
  `test_initial_state_dict_does_not_show_later_steps` and `test_cast_of_a_state_entry_to_its_own_dtype_is_an_alias`.
- **After a drop:** A state dict from before `drop_optimizer_state` showed zeros. A drop now invalidates the process's views of that state, and gives its optimizers new ones.
  Test: `test_state_dict_from_before_a_drop_raises`.
