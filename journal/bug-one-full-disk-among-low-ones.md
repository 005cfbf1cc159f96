# One full disk fails writes if more than f are low

**Found by** an independent reviewer (a model). The manual of 0.5.0 also said that writes fail only when more than f disks are full.

**Cause.** The leader evicts a full member only while at most f are low or full.

**Open.** A full holder cannot take a write, so the stronger statement requires its eviction. The leader cannot know whether the low disks will fill next. If they
do, as when a group fills evenly, writes fail anyway, but f members are out and have no space to catch up. Lookups then have only t' until space returns, and
`FullDisk.RefusesWritesButServesReadsRestartsAndDrops` forbids those evictions. The change is one condition in `MemberMonitor::has_mostly_free_disks`, and was not tried.

**Test.** `FullDisk.OfOneServerFailsNoWriteWhileTheOthersAreLow` expects the failure.
