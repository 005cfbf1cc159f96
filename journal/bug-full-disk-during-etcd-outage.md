# One full disk fails writes while the leader cannot reach etcd

**Found by** the simulator, with seed 410018547 at commit 8dd7005.

**Symptom.** The leader was cut off several times within 0.9 s while fewer than f disks were full. A write failed with `kDiskFull`, although it could have succeeded after the eviction.

**Cause.** A leader that cannot store a view for 2.5 lag timeouts announces all full members, so that writes name the cause instead of timing out. The scripted test shows this with an etcd outage.
That the seed took the same path is inferred from its list of faults.

**Open.** No fix was tried. Waiting would turn a definite refusal into a timeout during long outages. The write is not applied, and nothing is lost.
`FullDisk.OfOneServerFailsNoWriteDuringAShortEtcdOutage` is expected to fail.
