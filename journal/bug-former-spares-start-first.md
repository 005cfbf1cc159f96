# Former spares that started first took over a cold copy

**Found by** an independent tester (a model), in the protection of [a cold copy that etcd has missed](bug-etcd-member-misses-cold-copy.md).

**Symptom.** As [with former spares](bug-former-spares-pass-for-current.md), but those started before the other servers.

**Cause.** They were a majority by themselves, and no server that answered showed the copy.

**Fix.** While no member that answers has any data, a standby waits for all servers of the group.

**Cost.** If the members that answer have really lost their data, the group's other servers must be started or replaced.

**Tests.** `OldDiskMajority.ColdCopyIsRefusedIfTheFormerSparesStartFirst`, and the model's rule `AWAIT_ALL_SERVERS`.
