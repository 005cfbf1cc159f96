# A primary with slow disk reads made writes time out

**Found by** an independent tester (a model).

**Symptom.** Each read of one of 7 servers took 50 to 900 ms. Under lookups, puts of 64 rows failed after 20 s, while all servers were in sync.

**Cause.** A read queue that advances is no stall, so the server stayed primary. Its loads of the old values waited behind the lookups, without a timeout.

**Fix.** A server cannot tell one slow disk from a group whose disks are all slow. It reports the age of its oldest read, and the leader's [health policy](health-policy.md) compares those.

**Failed attempt.** A load of the primary's own symbol that took longer than `eviction_timeout` was hedged by one coded read. The tester's puts then took 2 s each. With 10 ms per read on all 7 servers,
one writer's puts were as fast as before. But another independent tester (a model) ran eight writers there, and the hedges made adds and lookups take 3 times as long. The change was reverted.

**Test.** `SlowDisk.APrimaryWithALongReadQueueLosesItsPrimaries`.
