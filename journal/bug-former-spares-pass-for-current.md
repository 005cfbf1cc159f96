# Former spares' empty disks hid a cold copy

**Found by** an independent tester (a model), in the protection of [a cold copy that etcd has missed](bug-etcd-member-misses-cold-copy.md).

**Symptom.** Spares had taken a majority of the positions since the copy. All servers were put back, but not etcd, and the discarded history overwrote the copy.

**Cause.** The restored directories of the former spares were empty, and passed for current.

**Fix.** An empty disk of a member that has had data does not count if another member may have a cold copy, or a former member has data.

**Cost.** A group in which old and emptied disks together are a majority has no leader until the operator moves the old ones aside.

**Tests.** `OldDiskMajority.ColdCopyIsRefusedAfterSparesTook*`, and the model's rules `IGNORE_EMPTIED` and `COUNT_FORMER_MEMBERS`.
