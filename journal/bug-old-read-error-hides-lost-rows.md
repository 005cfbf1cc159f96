# An old read error lets a full disk hide lost rows from `cluster status` (open)

**Found by** an independent tester (a model).

**Symptom.** Two of three replicas had a transient read error, and the cluster became healthy again. Later their disks filled, and rows became corrupt on all replicas.
Lookups failed, but `status` showed the group as `read-only` with `accepts_reads: true`, and named only the full disks. It still exited with 1.

**Cause.** A full server [lists no missing symbols after a read error](bug-status-hides-unreadable-rows.md). `Repairer::list_missing_symbols` tests a count of failed reads that is never reset while the process runs.

**No fix was tried.**

**Test.** `FullDisk.ReportsItsCorruptSymbolsAfterAnEarlierReadError` is expected to fail. Its assertion holds without the read error.
