# One empty disk kept a standby from leading servers of 0.5.0

**Found by** an independent tester (a model), in the fix for [former spares that start first](bug-former-spares-start-first.md).

**Symptom.** All servers restarted with 0.5.0 under newer coordinators, with one empty disk and a dead spare. The group got no leader, although six of seven members were current.

**Cause.** A probe reply of 0.5.0 has no complete index, so no disk counted as current, and the standby waited for the spare.

**Fix.** A member that has a view but reports no lineage is of that release, and ends the wait like a current disk.

**Cost.** A cold copy on servers of 0.5.0 stays unprotected, as it is beside no emptied disk.

**Test.** `OldDiskMajority.OneEmptiedDiskBesideServersOfTheEarlierReleaseAwaitsNoSpare`.
