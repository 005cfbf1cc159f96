# A rebuild that lacked space deleted the last copy

**Found by** a developer (a model), by reading. A scenario in the simulator reproduced it.

**Symptom.** One server had a missing log file and a full disk, and its peers' copies of a row were corrupt. It deleted its damaged store, which had the only intact
copy. With space, putting the log file back recovers that row.

**Cause.** One answered request for a list of buckets counted as proof that peers hold all symbols. That list comes from memory, and says nothing about any symbol.

**Fix.** `PeerCopyCheck` decodes each symbol that the server lacks, for all tables and snapshots, and discards it. The early deletion needs that check to have passed, and
the peers to be readable still. The check starts when the disk is low, and the catch-up waits for it, so that the remaining space serves the repairs that writes wait for.
After 10 s without progress the catch-up continues, so an undecodable snapshot does not block a rebuild that fits.

Never deleting early would have been simpler, but any damaged store on a disk that is over half full would then need an operator.

**Cost.** On a low disk the rest of a rebuild is decoded twice, and once more for each snapshot. A store of 100 MB with one snapshot on a disk of 150 MB took 10.3 s instead of 4.3 s, in one run each,
and concurrent writes took at most 0.2 s in both. If a symbol cannot be decoded and both stores do not fit, the server stays out of sync
until space is freed or that table or snapshot is dropped.

**Limit.** Peers that lose a symbol between the check and its repair still lose it. Only a disk that holds both stores avoids that.

**Tests.** `*LastCopyInDamagedStore*` and `DamagedStore.IsReplacedOnALowDiskWhileWritesContinue`. `DamagedStore.IsDeletedEarlyOnlyIfItsReplacementNeedsTheSpace` expected the deletion while
all decodes were blocked, which is this bug. It now expects it after they succeed, and before the rebuild ends.
