# A restore on full disks never ended, so a drop freed nothing

**Found by** an independent tester (a model).

**Symptom.** Another program had filled all disks. A restore and the drop of its snapshot succeeded, but no space returned, and a server with a new disk was not rebuilt.

**Cause.** Servers keep a restored snapshot, and refuse digests, until they have copied it over the table. That pass waited for free space, although it only
overwrites slots.

**Fix.** On a full disk the pass continues with 64 KiB at a time, which fits the log's reserve. Compactions free that again.

A second tester found that the slowest server was then evicted for its full disk, and kept the snapshot for good, since its pass had stopped. An evicted server now abandons
the restore of a dropped snapshot, as it already did at the next change of the catalog. Its catch-up repairs those symbols. One that missed its eviction keeps them, and its pass then waited for repairs that waited for space. So during a restore,
that table's repairs run on a full disk too, one batch at a time. A third tester showed that those of other tables would take the headroom.

**Cost.** None. On a full disk, the pass copies only about that much per heartbeat.

**Tests.** `FullDisk.FreesARestoredSnapshotAtItsDrop`, `FullDisk.KeepsItsHeadroom*` and `SlowRestore.*`.
