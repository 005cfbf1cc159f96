# Counted announcements of writes hung a load and slowed others

- **Found by:** an independent tester (a model), in the fix for loads that hung after a subgroup's collective.
- **Symptom:** After a load on rank 0 alone and a broadcast in each subgroup, loads on all ranks hung. Under `DistributedDataParallel`, the write of one row took ten times as long.
- **Cause:** The solo load misaligned the ranks' counts of writes. Every write dumped the flight recorder.
- **Failed attempts:** Another tester (a model) broke both, and both are reverted.
  - A write after a rooted collective ended the others' wait whatever its count. Its key was never renewed after a subgroup's collective, so a second load did not wait, and a slower rank computed wrong outputs.
    Test: `test_each_load_waits_after_a_collective_of_a_subgroup`.
  - A paired write skipped the recorder, and with it the announcement. A rank outside the group, or one that loaded another table alone, then hung. Test: `test_paired_load_ends_the_wait_of_a_solo_load`.
- **Open:** The hang, which a barrier before the load avoids, and the slowdown: 82 to 157 ms per write instead of 7 to 11 ms, once the recorder holds 2,000 collectives.
- **Test:** `test_loads_can_follow_a_solo_load_and_a_broadcast_in_a_subgroup` and `test_paired_write_skips_the_flight_recorder` in `test_rank_writes.py`, expected to fail.
