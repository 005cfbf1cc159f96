# Rows that awaited an eviction stopped all writes of their primary

**Found by** an independent tester (a model), by reading. A scenario confirmed it.

**Symptom.** With etcd and one server down and w = 0, a put of rows that this server does not hold timed out.

**Cause.** The rows that it does hold could not commit without an eviction, and kept the replication capacity that all rows of a primary share.

**Fix.** Once more than w unreadable holders of a row have been awaited for the eviction timeout, the row takes no capacity. The primary refuses further such rows, which
bounds the PREPARE bytes, and their clients retry.

**Cost.** Other rows can still wait for the eviction timeout. The stalled requests keep, until their timeout, their share of their own client's window.

**Test.** `StalledWrites.ThatAwaitAnEvictionLeaveCapacityToOtherRows`.

## Blocked rows filled the queue

Writes that awaited an eviction or the end of a pause could fill `queued_write_bytes`, so all other rows got BUSY. When a writable row meets a full queue, the primary now answers the blocked writes with BUSY.
A batch in flight keeps only its own bytes, instead of those of its whole requests. The cost is that clients send the blocked writes again. The tests are the two `*LeaveQueueSpace*` scenarios.
