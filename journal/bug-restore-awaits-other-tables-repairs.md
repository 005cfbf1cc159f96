# A restore on a full disk waited for another table's repairs

**Found by** an independent tester (a model), in the fix for [a restore on full disks](bug-restore-stalls-on-full-disk.md).

**Symptom.** All disks were full, and one server had corrupt symbols in another table. That server kept a restored and dropped snapshot, and puts failed with `DiskFullError`.

**Cause.** The restore's pass ended only when no table had a pending repair, but on a full disk only the restored table's repairs run.

**Fix.** The pass waits only for the restored table's repairs, which replace the symbols that it cannot copy.

**Cost.** None.

**Tests.** `RestoreBesideRepairs.FreesItsDroppedSnapshotOnAFullDisk`.
