# A rank that repeated a failed Adam load hung

- **Found by:** an independent tester (a model).
- **Symptom:** Under `DistributedDataParallel`, one rank's load of a checkpoint without `row_step` failed during a pause of the nodes. Its repetition waited for the other ranks until the group's timeout, in 13 of 31 runs.
- **Cause:** The reset of the rows' step counts reads the catalog after the paired write, and its failure left the pairing enabled.
- **Fix:** That failure disables the pairing, like one of the write.
- **Test:** `tests/python/pytorch/test_rank_writes.py`, `check_repeated_adam_load_on_one_rank`.
