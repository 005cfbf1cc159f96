# Counted announcements of writes hung a load and slowed others

- **Found by:** an independent tester (a model), in the fix for loads that hung after a subgroup's collective.
- **Symptom:** After a load on rank 0 alone and a broadcast in each subgroup, loads on all ranks hung. Under `DistributedDataParallel`, the write of one row took ten times as long.
- **Cause:** The solo load misaligned the ranks' counts of writes. Every write dumped the flight recorder.
- **Fix:** A write after a rooted collective ends the others' wait whatever its count. A write that the group has paired skips the recorder.
- **Test:** `check_loads_after_a_solo_load_and_a_broadcast_in_a_subgroup` and `check_paired_write_skips_the_flight_recorder` in `test_rank_writes.py`.
