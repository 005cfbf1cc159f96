# Former members deleted a cold copy's table

**Found by** an independent tester (a model), in the protection of [a cold copy that etcd has missed](bug-etcd-member-misses-cold-copy.md).

**Symptom.** The copy was put back on two former members and the former spares that had replaced them, but not on the third replica or etcd. The former members deleted the copy's table.

**Cause.** The one current replica made the group repairable, so a standby took over and sent them etcd's catalog.

**Fix.** A group does not count as repairable while a member has an emptied disk and a former member has data.

**Cost.** Such a group has no leader until the operator moves the former members' data aside. An independent tester (a model) showed that for two lost disks without any copy.
`LostDiskMajority.RebuildsWhileAFormerMemberHasData` expects that refusal, and tests the remedy.

**Tests.** `OldDiskMajority.ColdCopyOnFormerMembers*`, and the model's rule `KEEP_FORMER_MEMBERS`.
