# Old disks passed after `restore-metadata`

**Found by** an independent tester (a model), by reading.

**Symptom.** After a metadata backup was restored, the cluster started on disks that lacked the last writes of the same epoch.

**Cause.** The backup omitted the [stored stable index](bug-all-disks-old.md).

**Fix.** The backup's views have their required indexes raised to it. The format is unchanged.

**Test.** `test_a_restored_metadata_backup_still_exposes_old_disks`.
