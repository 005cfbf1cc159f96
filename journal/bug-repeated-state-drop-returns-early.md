# A repeated drop of an optimizer state succeeded while a group accepted its writes

**Found by** an independent tester (a model), who tried to break the [same fix for tables](bug-repeated-drop-returns-early.md).

**Symptom.** One of two groups could not reach etcd. The repeated `drop_optimizer_state` succeeded, and 32 of 64 later puts to the state were acknowledged.
The fix for tables also reported a reader's drop of a missing table as an unknown outcome.

**Cause.** The state's drop lacked the wait for all groups, and the table's turned every error of that wait into `kOutcomeUnknown`.

**Fix.** Both use one function, which passes `kPermissionDenied` on.

**Cost.** While a group has no leader, the drop of a missing state ends with an unknown outcome.

**Tests.** `test_the_drop_of_a_missing_optimizer_state_waits_for_all_groups` and `test_a_reader_cannot_drop_a_missing_table` fail without the fix.
