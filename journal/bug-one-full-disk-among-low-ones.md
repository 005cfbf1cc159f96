# One full disk fails writes if more than f are low

**Found by** an independent reviewer (a model). The manual of 0.5.0 also said that writes fail only when more than f disks are full.

**Cause.** The leader evicts a full member only while at most f are low or full.

**Open.** A full holder cannot take a write, so the stronger statement requires its eviction. The leader cannot know whether the low disks will fill next. If they
do, as when a group fills evenly, writes fail anyway, but f members are out and have no space to catch up. Lookups then have only t' until space returns, and
`FullDisk.RefusesWritesButServesReadsRestartsAndDrops` forbids those evictions.

**Failed attempt.** With only full disks counted in `MemberMonitor::has_mostly_free_disks`, the test's write succeeds, and so do the other `FullDisk` tests, whose disks are equal.
But 15 simulated disks of 32 MiB that differed by up to 8% were then filled with 10 seeds. Every run evicted 2 to 4 servers instead of none, and failed its writes about 2% of
the rows later. Those servers rejoined. By the code, a catch-up on a full disk can use only half of the headroom, at most 128 MiB, so on large disks they would stay out.
The change would thus cost a group that fills evenly, which is the usual case, up to f servers. It was not kept.

**Test.** `FullDisk.OfOneServerFailsNoWriteWhileTheOthersAreLow` expects the failure.
