# Rank 0 checked its initial rows after a later load

- **Found by:** an independent tester (a model), with Lightning.
- **Symptom:** All ranks loaded, evaluated, and loaded other rows. After a `table.put`, rank 0 raised "another rank has overwritten".
- **Cause:** It still compared the other ranks' first load with its own second.
- **Fix:** A write of all rows discards the record of the loads that preceded the group's join.
- **Test:** `check_put_after_a_second_load` in `test_rank_writes.py`.
