# A leader of 0.5.0 lost a write when its servers were upgraded again

**Found by** an independent tester (a model), in the fix for [an interrupted rollback](bug-reverted-stores-cover-rows.md).

**Symptom.** After that rollback, the servers were upgraded again, but a coordinator of 0.5.0 took over. Status was healthy, and one lookup returned both a row's old value and
its acknowledged one.

**Cause.** 0.5.0 ignores `FenceReply::has_reverted_store`, so it covered the row with the original stores, which lack the write.

**Fix.** A FENCE says whether its leader reads that field. To a leader that does not, such a server reports the indexes of an empty disk, as its replacement did. That leader then
ignores its deltas, counts it as out for the eviction limit, and rebuilds it only if the current disks can. So the model's rules `DISK_CHECK` and `CATCH_UP_CHECK` apply.

**Cost.** One added field. If the current disks cannot rebuild those servers, the group stays unavailable until its leader is upgraded too, as it was before their upgrade.
`cluster restart` waits for service before it restarts a server, so that takes `deploy --full-stop`, or a restart of the coordinators by hand.

**Test.** `RevertedStores.LoseNoWriteUnderALeaderOfTheEarlierRelease` clears both fields in transit. With a real coordinator of 0.5.0, the tester's case lost a write before the fix, and none with it.

**Limit, by reading.** A leader of either release learns of such a store only from its server. While all of those are silent, it may evict a silent holder of the write. That takes more than f old disks
and a majority of other servers.

**Rejected.** Withholding the report would let the leader evict the holders that have the write. A full stop that only the manual required was no fix.
