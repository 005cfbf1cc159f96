# A collective of a destroyed process group does not count as a barrier

- **Found by:** an independent tester (a model).
- **Symptom:** All ranks look up rows, run a collective in a new group, destroy that group and load a checkpoint. The load raises "other ranks may still be reading", and writes nothing.
- **Cause:** `count_collectives` adds the sequence numbers of the existing groups, so the sum returns to its value at the lookup.
- **Open:** No fix was tried. A barrier in a group that stays avoids the error.
- **Test:** `test_collective_of_a_destroyed_group_is_a_barrier` in `test_remaining_differences.py`, expected to fail.
