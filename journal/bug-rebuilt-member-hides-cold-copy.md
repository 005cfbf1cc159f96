# A rebuilt member let former spares take over a cold copy

**Found by** the Spin model `cold_copies.pml`, and reproduced with real processes by a developer (a model).

**Symptom.** After a cold copy of three replicas and two spares, the spares took two positions, and the third member was rebuilt from an empty disk. The copy was put back on all servers, but not on etcd.
The three members started first, and a standby took over. After etcd had been put back too, the cluster did not start, and `rebuild-metadata` refused.

**Cause.** A standby waits for all servers [if only emptied disks answer](bug-former-spares-start-first.md). The third member's old disk ended that wait, although it passed for a late mount,
so the two emptied disks counted as a majority. The FENCE then wrote the discarded history's view to the copy.

**Fix.** The standby waits whenever emptied disks would count and no current disk answers.

**Cost.** Such a group, which could serve no row, has no leader until a current disk or all servers answer.

**Tests.** `OldDiskMajority.ColdCopyIsRefusedIfTheFormerSparesStartFirstWithARebuiltMember`, and the model's rule `AWAIT_BESIDE_OLD`.
