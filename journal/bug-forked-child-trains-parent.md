# A forked child trains the rows of its parent

- **Found by:** an independent tester (a model).
- **Symptom:** Without `share_memory()`, a forked child's steps change only its own copy of a local weight. On a table, the parent sees them, and nothing raises.
- **Cause:** The child inherits a handle of the one table.
- **Open:** A child's step could raise unless `share_memory()` was called. That would refuse forked independent trainers and forked ranks, which work in 0.5.0, so it was not tried.
- **Test:** `test_forked_child_does_not_train_the_rows_of_its_parent`, expected to fail.
