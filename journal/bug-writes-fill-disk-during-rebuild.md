# Writes filled a rebuilding server's disk, so it stayed out

**Found by** an independent tester (a model).

**Symptom.** A server with a damaged store was checking its peers' copies, in order to delete that store early. Writes of new rows took its last space. It was
evicted for its full disk, and never finished the check.

**Cause.** Such a server reports no full disk, so that the writes continue, and it kept folding their deltas. That was harmless while the deletion came at once.

**Fix.** Without space, it discards the stable deltas and queues their stripes for repair, as it does for stripes that it has not rebuilt yet.

**Cost.** Those stripes are decoded instead of folded.

**Test.** `GrowingReplacement.KeepsItsLogSpaceWhileNewRowsAreWrittenDuringTheCheck`.
