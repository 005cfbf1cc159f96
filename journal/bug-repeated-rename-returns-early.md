# A repeated rename reported a missing table while the replaced one accepted writes

**Found by** an independent tester (a model).

**Symptom.** One of two groups could not reach etcd, so a replacing rename ended with an unknown outcome. Its repetition failed with `kNotFound`, and 32 of 64 later puts to the replaced table were acknowledged.

**Cause.** As with a [repeated drop](bug-repeated-drop-returns-early.md), the repetition did not find the name, and returned without the wait for all groups.

**Fix.** `rename_table` and `drop_table` resolve their name with one function, which includes that wait.

**Cost.** While a group has no leader, the rename of a missing table ends with an unknown outcome. A reader's fails with `kPermissionDenied`.

**Test.** `test_a_repeated_replacing_rename_reports_no_missing_table` fails without the fix.
