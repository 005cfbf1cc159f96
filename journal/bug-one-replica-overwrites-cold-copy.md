# One unrestored replica overwrote a cold copy

**Found by** an independent tester (a model), in the protection of [a cold copy that etcd has missed](bug-etcd-member-misses-cold-copy.md).

**Symptom.** With `replica3`, the copy was put back on two servers but not on etcd, and the third server overwrote them.

**Cause.** One unrestored server can decode every row, so the two restored disks passed for late mounts.

**Fix.** A view records in `rebuilt_epoch` when a leader last found a server's disk empty or old. Only a disk from before that epoch passes for a late mount.

**Cost.** A group with a majority of other old copies has no leader until the operator moves them aside.

**Tests.** `OldDiskMajority.ColdCopyIsRefusedAfterItsServersWereEvictedWithTheirDisks`, and the model's rule `REQUIRE_REBUILD`.
