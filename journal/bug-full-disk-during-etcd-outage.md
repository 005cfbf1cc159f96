# One full disk fails writes while the leader cannot reach etcd

**Found by** the simulator, with seed 410018547 at commit 8dd7005, and seed 420000382 at bfa85be.

**Symptom.** The leader was cut off several times within 0.9 s while fewer than f disks were full. A write failed with `kDiskFull`, although it could have succeeded after the eviction.

**Cause.** A leader that cannot store a view for 2.5 lag timeouts announces all full members, so that writes name the cause instead of timing out. The scripted test shows this with an etcd outage.
A temporary log line confirmed this path for both seeds: the leader's view write had been pending for 800 and 550 ms when it announced one full member, and the write failed within 2 ms.
In the second seed, the leader's last partition had ended 210 ms earlier.

**Open.** No fix was tried. Waiting would turn a definite refusal into a timeout during long outages. The write is not applied, and nothing is lost.
`FullDisk.OfOneServerFailsNoWriteDuringAShortEtcdOutage` is expected to fail.
