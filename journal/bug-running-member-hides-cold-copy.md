# A member that kept running let a newer etcd overwrite a cold copy

**Found by** an independent tester (a model), in the fix for [a running spare](bug-running-spare-hides-cold-copy.md).

**Symptom.** A copy was put back on six of seven servers but not on etcd, and the seventh was never stopped. The six applied the drop of the discarded history.

**Cause.** That member had heard a leader, so the standby did not check the disks.

**Fix.** The standby also checks them if more than f members have old copies and have heard no leader. Replies of servers that have heard one do not count, since they can be older than etcd's stable index.
The first version required a majority of such members. Another independent tester (a model) started them one by one, so that three of them and the running member elected a leader.

**Cost.** Such a group has no leader until the operator acts, as after a full restart. A running member and f old copies still elect one, as they must; the manual requires a stopped cluster.

**Tests.** `OldDiskMajority.ColdCopyIsRefusedAlthoughOneMemberKeepsRunning` and the next, and the model's rule `OUTWEIGH_RUNNING`.
