# One slow disk paused all writes of its group

**Found by** an independent tester (a model).

**Symptom.** Each read of one of 15 servers took 500 ms. The group became read-only with all members in sync, and single-row puts timed out.

**Cause.** No disk operation was overdue, so the server reported no delay. Its folds fell behind, and one member at `retained_delta_bytes` pauses the group.

**Fix.** `BacklogDetector` names a member that has paused writes for two eviction timeouts, while at most f do so and the others have at most an eighth of its
overdue folds. It leaves like a member with a full disk: only within the eviction limit, and never as unreachable. It rejoins with the usual backoff, and a pause
during its catch-up evicts it after the blocking timeout. The leader logs its name.

Reporting the pause as a sync delay was rejected: a lagging member does not pause writes, so its deltas would grow without a bound.

A first version also counted pauses without overdue folds, and evicted healthy members in the simulator.

**Cost.** Writes wait about 4 s before the first eviction.

Until the eviction, `cluster status` and the error of a write that times out name the member. The leader adds its position to its status and its view replies.

**Limit.** A member whose pauses are all shorter slows the group's writes, and stays.

**Tests.** `SlowDisk.*` and `ClusterStatusTest.TheErrorNamesTheServersWhoseBacklogPausesWrites`. The latter fails with the status message reverted, and
`SlowDisk.TheStatusAndATimeoutNameTheMemberBeforeItsEviction` fails if the client ignores the positions in the view reply.
