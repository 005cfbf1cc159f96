# A restore skipped symbols that had just been repaired

**Found by** an independent tester (a model), first as a stale row in a recorded history.

**Symptom.** One server had transient read errors, slow reads and a lossy link. After a restore, lookups kept returning the discarded value in 1 to 5 of 450 rows,
and an add spread it to all holders. It showed in 6 of 20 attempts.

**Cause.** A restore pass skips a stripe whose repair is active, because the restore's view cancels every earlier decode. The
[fix for read errors](bug-read-errors-destroy-symbols.md) added a phase after the decode, in which a batch reads its remaining symbols from its own disk, and which is
not cancelled. The batch's decoded symbols were from before the restore, but counted as repaired.

**Fix.** The pass no longer assumes what an active repair installs. It queues another repair, and ends only after that one.

**Cost.** A restore repeats the repairs that are active when the pass reaches them.

**Test:** `ReadError.ARestoreReplacesTheSymbolsOfAnUnfinishedRepair`. Its first version held one server's symbol replies, and never reached that phase.
