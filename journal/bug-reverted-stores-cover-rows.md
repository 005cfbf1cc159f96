# An upgrade after an interrupted rollback lost writes

**Found by** an independent tester (a model), together with [empty disks that acknowledged writes](bug-empty-disks-acknowledge-writes.md).

**Symptom.** All nodes restarted with 0.5.0 during a rollback with a grown table, and acknowledged writes. After the next upgrade, a row had its old value.

**Cause.** Servers of 0.5.0 acknowledged the writes on empty replacement stores. More than f of them then returned to their original stores, and covered the row before the holders
that had its write reported.

**Fix.** A server tells the leader if the replacement that it has left has deltas. It then covers no row that has a silent holder, and that holder is not
evicted. With its single old disk, the model's rule `COVER_RESTARTED` is the same rule. Making 0.5.0 refuse such stores instead would have ended the rolling rollback.
[A leader of 0.5.0](bug-earlier-leader-counts-reverted-stores.md) needed a further fix.

**Cost.** If a silent holder of such a row is lost for good, the operator must delete the replacements.

**Test.** `RevertedStores.LoseNoWriteThatTheirReplacementsAcknowledged`.
