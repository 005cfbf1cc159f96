# A group that had lost all disks waited for a removed server

**Found by** an independent tester (a model), in the fix for [former spares that start first](bug-former-spares-start-first.md).

**Symptom.** After an earlier `remove-host`, such a group got no leader, so no backup could be imported.

**Cause.** The standby waited for a reply from every server in `cluster.toml`, but does not connect to removed ones.

**Fix.** It does not wait for those.

**Cost.** None.

**Tests.** `OldDiskMajority.EmptiedDisksDoNotWaitForARemovedServer`.
