# `rebuild-metadata` combined copies of different ages

**Found by** two independent testers (models).

| symptom | cause | fix |
|---|---|---|
| After a cold copy from before an expansion was put back, the rebuild dropped its table, and revived a later one with half of its rows. | The added group's catalog descends from the copy's, so it won. | The rebuild refuses if etcd and one whole group agree on other tables, and names the other groups' servers. |
| With all disks old and etcd current, the rebuild made the old rows readable. | It ignored the stored stable index, and compared only epochs. | Servers report their complete index, and the rebuild applies the leader's disk check to it. |
| Old disks that had once started with the current etcd were rebuilt into a group with no server in sync. | They had logged the required indexes that they lack. | The same check refuses them, and asks for a copy that has not started since. |

Erasing those required indexes was rejected. They are the only evidence of the missing writes, and such a disk has also applied the current catalog's drops, so it is no longer the copy.
Instead, a standby now [refuses to start a group](bug-etcd-member-misses-cold-copy.md) on such disks, so they log nothing
(`test_old_disks_stay_usable_after_a_start_with_the_current_etcd`).

**Cost.** If etcd went back to just before a change that only some groups had applied, the operator must move its data aside first.

**Tests.** `test_a_rebuild_does_not_follow_a_group_that_was_added_after_the_copy` in `tests/cluster/test_diverged_histories.py`, and
`RebuildChecks.RefuseDisksThatLackCommitsOfTheCurrentEpoch`.
