# A member that kept running let a newer etcd overwrite a cold copy

**Found by** an independent tester (a model), in the fix for [a running spare](bug-running-spare-hides-cold-copy.md).

**Symptom.** A copy was put back on six of seven servers but not on etcd, and the seventh was never stopped. The six applied the drop of the discarded history.

**Cause.** That member had heard a leader, so the standby did not check the disks.

**Fix.** The standby also checks them if a majority of the members has old copies and has heard no leader. Replies of servers that have heard one do not count, since they can be older than etcd's stable index.

**Cost.** Such a group has no leader until the operator acts, as after a full restart. A running member and a minority of old copies still elect one, as they must after f old disks; the manual requires a stopped cluster.

**Tests.** `OldDiskMajority.ColdCopyIsRefusedAlthoughOneMemberKeepsRunning`, and the model's rule `OUTWEIGH_RUNNING`.
