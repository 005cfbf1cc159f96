# A repeated creation reports an existing table that a group lacks (open)

**Found by** an independent tester (a model).

**Symptom.** One of two groups could not reach etcd, so a creation ended with an unknown outcome. Its repetition failed with `kAlreadyExists`, but `open_table` then failed with `kNotFound` in 6 of 16 calls.
That group's rows were unavailable. No row was wrong.

**Cause.** A refused command does not wait for all groups, and a group without etcd lists its cached catalog.

**No fix was attempted.** With the wait of a [repeated drop](bug-repeated-drop-returns-early.md), a program that creates or opens its tables at its start would fail while any group has no leader.

**Test.** `test_a_repeated_creation_reports_no_table_that_a_group_lacks` is expected to fail.
