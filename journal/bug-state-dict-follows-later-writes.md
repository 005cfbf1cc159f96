# A module's earlier state dict showed later writes

An independent tester (a model) found that an earlier state dict showed later values: for a module's state dict after `assign=True` or a cast, and for `SparseAdam`'s from before its first step.
Those views now raise after the next write. A cast of a state entry to its own dtype was a copy, and is now an alias. Tests: `test_state_dict_does_not_follow_a_replaced_weight`,
`test_initial_state_dict_does_not_show_later_steps` and `test_cast_of_a_state_entry_to_its_own_dtype_is_an_alias`.

**Earlier bug of this kind:** [An optimizer's earlier state dict showed a later load](bug-optimizer-entries-follow-load.md).
