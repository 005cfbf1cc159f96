# Rank 0 checked its initial rows after a later load

- **Found by:** an independent tester (a model), with Lightning.
- **Symptom:** All ranks loaded, evaluated, and loaded other rows. After a `table.put`, rank 0 raised "another rank has overwritten".
- **Cause:** It still compared the other ranks' first load with its own second.
- **Fix:** A write of all rows discards the record of the loads that preceded the group's join.
- **Test:** `check_put_after_a_second_load` in `test_rank_writes.py`.
- **Related:** Only rank 0 kept its writes across Lightning's evaluation, so equal loads differed at the next one. All ranks now keep them. That evaluation also made an unstepped `process_group` optimizer block a load on rank 0;
  only a step does now. Test: `test_state_broadcast_does_not_restrict_later_writes`.
- **Open:** If rank 0 has loaded alone and all ranks later write a row, rank 0 verifies its load at the next evaluation, and raises if a `put` has changed it, as it does before `DistributedDataParallel`.
  Removing the comparison would bring back a wrong answer. Test: `test_put_can_follow_a_solo_load_and_a_state_broadcast`, expected to fail.
