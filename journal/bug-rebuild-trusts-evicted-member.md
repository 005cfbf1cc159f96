# `rebuild-metadata` adopted a discarded catalog from a server that had missed its eviction

**Found by** an independent tester (a model), in the fix for [a former member's catalog](bug-rebuild-adopts-spare-catalog.md).

**Symptom.** After a cold copy, a server was replaced while it was down, and returned as a spare. The copy was put back on the others. The rebuild adopted a drop of the discarded history, and they deleted the table.

**Cause.** That server still had the copy's view, in which it is a member, so its later catalog counted as a member's.

**Fix.** A member's catalog does not count if another member has an older one with a view that is at least as new. It cannot have come with that view.

**Cost.** None beyond that of the earlier fix.

**Test.** `RebuildChecks.RefuseTheCatalogOfAServerThatMissedItsEviction`.
