# A repeated drop reported a missing table that still accepted writes

**Found by** an independent tester (a model).

**Symptom.** A drop ended with an unknown outcome while one of two groups could not reach etcd. Its repetition failed with `kNotFound`, and 32 of 64 later puts to the table were acknowledged.

**Cause.** The repetition did not find the name in the catalog, and returned without the wait for all groups that follows a change.

**Fix.** Before `drop_table` reports a missing name, it waits until all groups have applied the catalog that lacked it.

**Failed attempt.** Waiting for the catalog of a second listing did not fix the tester's case, since a group without etcd lists its older catalog.

**Cost.** The drop of a missing table took 10 to 33 ms with two groups. While a group has no leader, it ends with an unknown outcome at its timeout.

**Similar bugs.** A repeated [rename](bug-repeated-rename-returns-early.md) or [creation](bug-repeated-creation-returns-early.md) also returned before all groups had the change.

**Test.** tests/python/test_repeated_drop.py.
