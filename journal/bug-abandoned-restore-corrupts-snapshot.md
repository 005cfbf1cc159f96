# An evicted server stored rolled-back rows in a later snapshot

**Found by** an independent tester (a model), in the fix for [a restore on full disks](bug-restore-stalls-on-full-disk.md).

**Symptom.** A server was evicted while it copied a restored snapshot over its table, and a later snapshot existed. After its return, that snapshot had
values which the restore had discarded, and status was healthy.

**Cause.** The server abandoned the restore, but still counted as caught up until it rejoined. Its folds in flight read the rolled-back symbols, and copied them to
the snapshot, which no catch-up compares. The abandonment at a change of the catalog had the same gap, also in 0.5.0.

**Fix.** Abandoning a restore first logs that no catch-up has finished. An eviction abandons a restore only if its snapshot has been dropped.

**Cost.** Such a server repairs the snapshot symbols that it would have copied.

**Test.** `AbandonedRestore.LeavesNoRolledBackRowInALaterSnapshot`.
