# A restore does not repair a row that is corrupt on all replicas, and does not end (partly open)

**Found by** an independent tester (a model). The corruption exceeds f failures, but an operator would try a restore as the remedy.

**Symptom.** A row was written after a snapshot, and then became corrupt on all three replicas. The restore succeeded, but the row stayed unreadable although the snapshot's row was intact. The snapshot's drop freed no file.
In the simulator, an evicted server that did not hold the row had not rejoined after 600 s. Without the restore it rejoined within 30 s, and it also did once the table was dropped.
A server that only restarts does return, because the undecodable row prevents its eviction. Writes of its rows fail while it is down, with or without the restore.

**Cause.** By reading: a server uses the snapshot's symbol only where the table's has a rolled-back version, and a corrupt symbol has no version. It is left to a repair, which cannot decode it.
A restore's pass ends only when its table has no pending repair. Until then the holders keep the snapshot's files, and refuse the table's digests, which a catch-up needs.

**Fix.** During an unfinished restore, a corrupt symbol stands for the snapshot's own, unless the server has written it with a version from after the switch. The holders then serve the snapshot's
symbol, so each other's repairs succeed. Each server keeps those later writes in memory, for up to 2^20 symbols.

**Rejected.** Without that condition, a row that was written after the restore and then became corrupt returned the snapshot's value. Installing the symbol in the restore's pass does not work, since the pass
must leave a stripe to its active repair.

**Open.** A restart loses the record of later writes, and with it this repair. A second restore starts a new record.

**Tests.** `RestoreOfACorruptRow.*` and `CorruptRowDuringARestore.*`.
