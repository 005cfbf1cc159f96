# A slow disk read across a restore lost later writes

**Found by** an independent tester (a model), on real processes with a disk that stalls reads.

**Symptom.** With `simplex15`, one server's read took 2.5 s, during which the table was restored and other rows of the same stripes were put. Recovery sets with that
server then returned the snapshot's value for 10 of 60 acknowledged rows, also after a restart. A later rebuild copied the stale symbols. 0.5.0 has the same code.

**Cause.** `SymbolLoader` tested for an unfinished restore only before the read. A fold received the rolled-back symbol, added the new deltas of its other slots, and
retired them. The result still had a rolled-back version, so the restore's pass replaced it by the snapshot's symbol.

**Fix.** The loader tests again when the read completes, and then loads through `SnapshotSymbols`. That class already tests at completion, and no other code reads
symbols for a fold, a lookup or a write.

**Cost.** A read that is in progress when a restore begins is repeated.

**Test.** `SlowReadAcrossRestore.AFoldKeepsTheWritesThatFollowTheRestore` fails without the fix. Its first versions passed: with `simplex7` the slow server is evicted
first, and if only the fold's read is slow, the pass ends before it. The simulator could not find this, since its stalls also delayed the log and so caused an eviction.
It now has a fault that delays only reads.
