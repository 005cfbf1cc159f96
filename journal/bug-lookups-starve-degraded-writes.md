# Lookups starved the writes of a crashed server's rows

**Found by** an independent tester (a model). 0.5.0 has the bug too.

**Symptom.** With a read budget of 40, 60 clients that looked up rows, and one server down, every put of that server's rows timed out.

**Cause.** The new primary decodes a row's old value with a timeout of 1 s, which was 40 rounds. Lookups keep the backlog at 42 rounds or more, and the leader
refuses a plan that would outlast its call. Each repetition was a new call, and lost its position in the queue of retries. A repair's timeout of 2 s had the same flaw at half that budget.

**Fix.** Both timeouts include the latest offset of a grant. A primary's read that still ends with `kBusy` starts again with twice the longest retry delay, so it waits like any lookup.
One long timeout was rejected: an undecodable row would hold one of the primary's few concurrent loads for that long.

**Cost.** An undecodable row is reported 72 rounds later, which is 14 ms at a budget of 5,000. In the tester's case, 4 of 4 puts now succeed, in at most 9 s.

**Tests.** `DegradedOverload.*`.
