# One full disk fails writes while the leader cannot reach etcd

**Found by** the simulator, with seed 410018547 at commit 8dd7005, and seed 420000382 at bfa85be.

**Symptom.** The leader was cut off several times within 0.9 s while fewer than f disks were full. A write failed with `kDiskFull`, although it could have succeeded after the eviction.

**Cause.** A leader that cannot store a view for 2.5 lag timeouts announces all full members, so that writes name the cause instead of timing out. The scripted test shows this with an etcd outage.
A temporary log line confirmed this path for both seeds: the leader's view write had been pending for 800 and 550 ms when it announced one full member, and the write failed within 2 ms.
In the second seed, the leader's last partition had ended 210 ms earlier.

Seed 5967 at 26291b06 failed in the same way, 220 ms after the leader's partition had ended.

**First decision.** It stayed open, because waiting seemed to turn a definite refusal into a timeout during long outages. That was wrong: a call whose attempts were all refused is not in doubt,
and can report the last refusal at its timeout.

**Fix.** A blocked leader also announces whether it would evict the full members. Primaries then answer `kFullDiskAwaitsEviction`, which the client retries. At its timeout, the call fails with `kDiskFull`.

**Cost.** During a long outage, such a write fails at its timeout instead of at once.

**Test.** `FullDisk.OfOneServerFailsNoWriteDuringAShortEtcdOutage`, which was expected to fail.
