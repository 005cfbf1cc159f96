# An optimizer's earlier state dict showed a later load

- **Found by:** a developer (a model), in a comparison with torch.
- **Symptom:** After `old = optimizer.state_dict()` and a load of another state, `old` had the loaded values, so loading `old` restored nothing.
- **Cause:** A torch optimizer's load replaces its tensors, whereas a table's state is overwritten in place.
- **Fix:** The load marks the optimizer's earlier views of each overwritten entry. They raise when used, and their raw memory keeps its values.
- **Cost:** A program must `deepcopy` a state dict that it uses after a load.
- **Test:** `tests/python/pytorch/test_optimizer_resumption.py`, `test_state_dict_from_before_a_load_does_not_show_the_loaded_state`.
- **After a drop:** A state dict from before `drop_optimizer_state` showed zeros. A drop now invalidates the process's views of that state, and gives its optimizers new ones.
  Test: `test_state_dict_from_before_a_drop_raises`.

**Later bugs of this kind:**

- [A module's earlier state dict showed later writes](bug-state-dict-follows-later-writes.md)
