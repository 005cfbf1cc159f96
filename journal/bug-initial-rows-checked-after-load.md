# Rank 0 checked its initial rows after a later load

- **Found by:** an independent tester (a model), with Lightning.
- **Symptom:** All ranks loaded, evaluated, and loaded other rows. After a `table.put`, rank 0 raised "another rank has overwritten".
- **Cause:** It still compared the other ranks' first load with its own second.
- **Fix:** A write of all rows discards the record of the loads that preceded the group's join.
- **Test:** `check_put_after_a_second_load` in `test_rank_writes.py`.
- **Related:** Lightning's evaluation also made an unstepped `process_group` optimizer block a load on rank 0;
  only a step does now. Test: `test_state_broadcast_does_not_restrict_later_writes`.
- **Open:** Only rank 0 keeps its writes across Lightning's evaluation. If all ranks write a row after a load and an evaluation, rank 0 verifies its load at the next evaluation, and raises if a `put` has changed it, as it does before `DistributedDataParallel`.
  Removing the comparison would bring back a wrong answer. Test: `test_put_can_follow_a_load_and_a_state_broadcast`, expected to fail.
- **Failed attempt:** All ranks kept their writes across the evaluation. Another tester (a model) found that a load on all ranks, an evaluation, a load on rank 0, a second evaluation and a `put` then raised.
  That is reverted. Test: `check_put_after_a_solo_load_between_state_broadcasts`.
- **Also open:** That tester found two more cases, for which no fix was tried. Both tests are expected to fail.
  - Rank 0 raises after a `put` if the ranks' last loads before the evaluation differ. Test: `test_put_can_follow_different_loads_and_a_state_broadcast`.
  - After training under a wrapper, an unstepped `process_group` optimizer still blocks a load on rank 0. Test: `test_unstepped_optimizer_allows_a_solo_load_after_training`.
