# Writes invalidate unchanged cached rows (partly open)

**Found by** an independent tester (a model).

**Symptom.** After 50,000 writes to one table, cached rows of another were read again.

**Cause.** The leader and the cache recorded changes by hash slot.

**Fix.** The leader records them by the whole hash. The cache also records each table's last change, so a table that is not
written keeps its rows.

**Open.** Within written tables, a collision in the cache still costs a read. Its memory is bounded, so exactness requires
invalidating entries in place, which [a stopped process can undo](host-cache.md#coherence). That would trade tokens for stale rows.
Later, the leader began to [validate such entries](change-lists.md), which leaves only the collisions among the changes that it has forgotten.

**Cost.** A hash map of up to 1.5 times `remembered_changes` entries at the leader. Clients share no cache with those of 0.5.0.

**Tests.** tests/python/test_cache_invalidation.py, whose second case is expected to fail.
