# A lower Adam step from a state dict without rows was ignored

- **Found by:** an independent tester (a model).
- **Symptom:** With `save_rows=False`, after loading `step` 0, a row was -22 instead of -23.39, with no error.
- **Cause:** The load discarded the record of the last step, which the check for a lowered count needs.
- **Fix:** The record stays unless the load overwrites the state. The next `step` or `state_dict` checks it, so a snapshot's restore may follow the load.
  A new optimizer has no such record, and cannot distinguish higher stored counts from another trainer's.
- **Cost:** With independent trainers, a restored count can equal the recorded one by chance. The step then raises; load into a new optimizer.
- **Test:** `tests/python/pytorch/test_adam_step_count.py`, `test_loaded_lower_step_needs_a_restored_snapshot`.
- **Second fix:** `counted_step` is now saved with `save_rows=False` too. While `step` is below it, each step reads its rows' counts, and raises if one
  exceeds `step`. Resetting the counts was rejected: it scans a table that may have billions of rows. Loaders that compare keys need the new key.
  Test: `test_new_optimizer_refuses_a_lowered_step_without_saved_rows`.
- **Related:** torch's load rounded `counted_step` to the weight's dtype, so in bfloat16 lowering the step from 1005 to 1003 had no effect. It now
  passes through as a number. Test: `test_step_lowered_after_a_load_into_a_bfloat16_module_takes_effect`.
