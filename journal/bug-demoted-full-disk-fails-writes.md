# One full disk failed writes while its server was demoted

**Found by** the simulator, with seed 330016301.

**Symptom.** A server started with an empty, full disk and was shut down at once. Writes of its rows failed with `kDiskFull`, although all other disks were free.

**Cause.** The leader evicts a full member only if it has not failed, and a failed member only if the same view does not demote it. This one was full, failed and demoted, so it stayed
active for one view, and the leader announced its full disk.

**Fix.** The view that demotes a failed member also evicts it if its disk is full and at most f disks are low or full.

**Cost.** None. The next view evicted it anyway.

**Test.** `FullDisk.OfAWipedServerFailsNoWriteIfItShutsDownBeforeItsDemotion`. Without the fix, it fails for each shutdown from 0 to 85 ms after the start, in steps of 5 ms.
