# A server that was down during its restore never returned on a full disk

**Found by** an independent tester (a model), who tried to break the [fixes of restores on full disks](bug-restore-stalls-on-full-disk.md).

**Symptom.** All disks were full, a table was restored and its snapshot was dropped. One server was killed, and restarted after the others had freed their space. It kept the
snapshot's 24 MiB and stayed out with "its disk is full", until the next change of the catalog.

**Cause.** A server abandons a restore when a `Fence` or a `CatalogNotice` tells it that it is out. This one had missed the first, and its catalog was current, so it got no notice.

**Fix.** Its probe replies say that it keeps a dropped snapshot, and the leader then sends the notice. `abandoned_restore.pml` already lets a server that is out abandon its restore at any time.

**Cost.** An added field. A leader of 0.5.0 ignores it.

**Test.** `SlowRestore.LeavesItsSnapshotsSpaceToAServerThatMissedItsEviction` fails without the fix.
