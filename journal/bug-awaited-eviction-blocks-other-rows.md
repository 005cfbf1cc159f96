# Rows that awaited an eviction stopped all writes of their primary

**Found by** an independent tester (a model), by reading. A scenario confirmed it.

**Symptom.** With etcd and one server down and w = 0, a put of rows that this server does not hold timed out.

**Cause.** The rows that it does hold could not commit without an eviction, and kept the replication capacity that all rows of a primary share.

**Fix.** Once more than w unreadable holders of a row have been awaited for the eviction timeout, the row takes no capacity. The primary refuses further such rows, which
bounds the PREPARE bytes, and their clients retry.

**Cost.** Other rows can still wait for the eviction timeout. The stalled requests keep their share of `queued_write_bytes`, and until their timeout, of their own client's window.

**Test.** `StalledWrites.ThatAwaitAnEvictionLeaveCapacityToOtherRows`.
