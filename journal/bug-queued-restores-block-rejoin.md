# Repeated restores kept a server from rejoining long afterwards

**Found by** an independent tester (a model), as a lead, and by a random simulation.

**Symptom.** After many restores of one snapshot, peers refused a server's digest requests for over 60 s.

**Cause.** Each restore queued its own pass over all of the snapshot's symbols, and peers answer only when none is left.

**Fix.** A pass also completes the restores of the same snapshot that were queued when it began. So at most two passes follow the last of them.

**Cost.** None.

**Limit.** While restores continue, the wait has no bound. An independent tester (a model) restored once per second under a used-up read budget: the server had not joined after 150 s, and joined 13 s after the last restore.
Without restores it joined after 125 s (one run each). No fix was tried.
Seed 1100003056 at 2be01cb7 reaches this limit: with a read budget of 500, a pass took up to 30 s, and 8 restores came in 53 s. `RepeatedRestores.LetAServerCatchUp` expects the failure.

**Test.** `RepairBacklog.QueuedRestoresOfOneSnapshotShareTheirCopying`.
Seed 1210004466 at efe5e899 has the same symptom and budget. Its last 25 s had no restore, so it may have another cause.

**Later fix.** Peers now answer digests during a restore, with a random value for each stripe of which the snapshot has its own symbol. The [transfer](rebuild-transfers.md) reads those through the restore.
`RepeatedRestores.LetAServerCatchUp` passes. The cost is that a server which catches up during a restore transfers all restored stripes.
