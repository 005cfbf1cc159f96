# A primary with slow disk reads made writes time out

**Found by** an independent tester (a model).

**Symptom.** Each read of one of 7 servers took 50 to 900 ms. Under lookups, puts of 64 rows failed after 20 s, while all servers were in sync.

**Cause.** A read queue that advances is no stall, so the server stayed primary. Its loads of the old values waited behind the lookups, without a timeout.

**Fix.** A load of the primary's own symbol that takes longer than `eviction_timeout` is hedged by one coded read, and the first result counts. A failed hedge is not repeated,
so that the load on a group whose disks are all slow stays bounded. The tester's puts now take 2 s each.

**Cost.** With 10 ms per read on all 7 servers, three puts of 3,000 rows took 6.7 to 7.8 s each, against 6.9 to 7.5 s without hedges. Each load also takes an entry in a map, which was not measured.

**Limit.** The server stays primary, so its rows' writes keep that delay.

**Test.** `SlowDisk.APrimaryWithALongReadQueueLoadsItsRowsFromPeers`.
