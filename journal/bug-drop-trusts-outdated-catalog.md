# A drop took a live table or optimizer state for missing

**Found by** an independent tester (a model), who tried to break the [fix of repeated drops](bug-repeated-drop-returns-early.md).

**Symptom.** One of two groups could not reach etcd. `drop_table` failed with `kNotFound` for 5 of 6 new tables that accepted writes, and `drop_optimizer_state` succeeded without dropping a new state.

**Cause.** Both resolved the name in the list of a random group. A group without etcd lists its cached catalog, which lacks the changes whose outcome is unknown.

**Fix.** If the list is cached, a drop or rename reads etcd's catalog through the leader of group 0, with a drop of the unused id 0. Waiting for an uncached list would fail every drop while etcd takes over 200 ms per read.
Opening a table and lookups still use cached lists.

**Cost.** One more command after a cached list. It needs the administrator role, as the drop of an existing state does. While etcd is down, the drop of a missing name ends with an unknown outcome.
While a group lacks an earlier change, that command times out, so the drop may not have been submitted when it reports an unknown outcome.

**Limit.** Coordinators of 0.5.0 do not mark cached lists, so the fix takes effect once they are upgraded.

**Tests.** In tests/python/test_outdated_catalog.py, the drops of the new table and of the new state fail without the fix.
