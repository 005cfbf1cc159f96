# Former members that started late lost a cold copy

**Found by** an independent tester (a model), in the fix for [a copy on former members](bug-former-members-drop-cold-copy.md).

**Symptom.** In that case, the former members started 3 s after the other servers. They applied the drop of the discarded history.

**Cause.** The standby saw two emptied disks and a current one, and waited for silent servers only if no disk was current.

**Fix.** It also waits if emptied disks are a majority and a spare has ever taken a position.

**Open.** If only one former spare and the current replica answer, no rule can protect the copy. Their replies and etcd equal those after one lost disk while the other servers are down, and waiting for those
would leave a group without a leader for as long as any spare is dead. No acknowledged write is lost. `OldDiskMajority.ColdCopyIsRefusedIfOnlyAFormerSpareAndACurrentReplicaAnswer` is expected to fail.

**Cost.** Such a group that has really lost a majority of its disks has no leader after a full restart, until all its servers answer. An independent tester (a model) showed that with a dead
former member, whose `remove-host` needs a leader. The two states give the same replies, and a lost copy is worse than an outage beyond f, so the wait stays. Its error names the silent servers and a remedy: to
leave only a minority of the emptied members running until the group has a leader. `LostDiskMajority.RebuildsWhileAFormerMemberIsDown` expects the wait, and tests the remedy.

**Tests.** `OldDiskMajority.ColdCopyOnFormerMembersIsRefusedIfTheyStartLate`, and the model's rule `AWAIT_BESIDE_CURRENT`.
