# The repair of a snapshot's index page never ended

**Found by** `simulate --mode survivable --seed 700011050` at db464bb7.

**Symptom.** A server kept 7 pending repairs for 60 s without faults, and asked no peer for a symbol. No row was lost or wrong. In the scripted test, deltas of the
snapshot's table also stayed retained.

**Cause.** A table had grown after its snapshot, so the snapshot stored zeros for stripes beyond its end. Their index page became unreadable. Such a page is
replaced only when all its symbols are in memory, so the zeros were buffered and their stripes stayed in the batch. The batch then asked to decode them with the
other stripes, and the whole call was refused.

**Fix.** A batch decodes only stripes within the snapshot.

**What failed.** The first fix let a batch without a decode end inline, and `start_batches` then started it again in an endless loop. The seed passed with that
fix, and only the scripted test hung. The loop now checks the retry time before each batch. The first scripted tests passed without any fix, or never reached the
branch: the scrub after a restart found a stripe within the snapshot first, and that order works.

**Test.** `ReadError.AnUnreadableIndexPageOfASnapshotIsRepairedAfterItsTableHasGrown`.
