# A column write adopted the initial rows of another rank

- **Found by:** an independent tester (a model).
- **Symptom:** Rank 0 and then rank 1 loaded different rows before `DistributedDataParallel`. After `weight[:, 1].zero_()` on a state dict, all ranks used the rows of rank 1 without an error. Local replicas have those of rank 0.
- **Cause:** An in-place write records whole rows as expected, including the columns that it keeps. That replaced the record against which rank 0 verifies its load.
- **Fix:** If the ranks' initial rows differ, rank 0 verifies its load before a write that keeps part of a row.
- **Cost:** That write makes the one read of the loaded rows that the next lookup would make. If rank 0 raises, the other ranks wait for its write until the group's timeout.
- **Test:** `test_column_write_keeps_only_the_initial_rows_of_the_first_rank` in `test_diverging_ranks.py`.
