# A load of an earlier table ends the pairing of the group's writes

- **Found by:** an independent tester (a model).
- **Symptom:** All ranks load a table whose `DistributedDataParallel` is gone, and then evaluate checkpoints of a table that another one holds, with a `gather` in between.
  A faster rank overwrites the rows, and a slower one raises "another rank has overwritten".
- **Cause:** A rank may load the earlier table alone, so that load disables the pairing of the group's writes until its next step or wrapper. A table under a wrapper has no other wait after a `gather`.
- **Open:** No fix was tried. A barrier before each load avoids the error.
- **Test:** `test_load_under_a_wrapper_waits_after_a_load_of_an_earlier_table` in `test_remaining_differences.py`, expected to fail.
