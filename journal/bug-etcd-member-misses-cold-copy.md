# An etcd member that missed a cold copy brought the discarded history back

**Found by** an independent tester (a model), who tried to break the fix for [diverged servers](bug-rebuild-mixes-histories.md).

**Symptom.** A cold copy was put back on three of four hosts. The fourth returned with its etcd member. The next leader took the discarded view and catalog, and
`cluster status` called the three good servers diverged.

**Causes and fixes.**

| cause | fix |
|---|---|
| A copy keeps etcd's ids, so Raft accepted the member's other log. | Each start of a member commits a random key, its *marker*, and only then names it in its directory. If a linearizable read misses the marker on a majority of the members, the member moves its data to `member.obsolete-TIME` and rejoins as a new one. If they disagree, it waits. If too few answer, it starts, and a forked process repeats the check. |
| A standby fenced the restored servers with the discarded catalog, whose drops they applied. | Servers report their complete index to standbys. No standby begins a branch with a majority that needs old copies, unless the tables are the same, the current disks can decode every row, and each of those servers has been rebuilt since its copy. |
| Another independent tester (a model), a regression of the last condition: late mounts got no leader if their servers had been evicted first, as in a reboot. | The leader also sets `rebuilt_epoch` when an evicted server returns with an epoch below that of its required index. A return with the current disk does not set it. |
| A server sent its lineage once per connection, so a standby kept one from before the new branch. | It sends it again after each new branch. |
| By reading: the discarded catalog descends from the copy's, so a running leader would have adopted it, with its drops. | The leader of group 0 adds an empty generation to the catalog when it begins a branch. |

Later testers found copies that the standby still accepted: [beside one current replica](bug-one-replica-overwrites-cold-copy.md), [with former spares](bug-former-spares-pass-for-current.md),
[if those start first](bug-former-spares-start-first.md), and [on former members](bug-former-members-drop-cold-copy.md).

No other fault gives the same evidence. A stalled member fails the linearizable read. A full disk, a crash or a run of 0.5.0 leaves an earlier marker in the file, and no marker is ever
deleted. And data is moved only while a majority serves without it.

**What remains undecidable.** An unrestored member that starts first can form a quorum with a restored one that was down during the discarded history. Both then have
their real current data, so etcd must serve it. The cluster is in the state of [old disks with a current etcd](bug-all-disks-old.md), where serving the copy would lose acknowledged writes.
So it refuses, and the operator restores etcd again. The refusal needs a required index from the discarded history in etcd, which a leader stores within about 2 s.
A restored minority is in the state of f old disks, and a restored majority whose servers were all rebuilt after the copy is in that of late mounts. Both must catch up.

**Open: a restored server that has not run since the copy.** An independent tester (a model) put back two servers of `replica3`, of which one had been down, and so evicted, ever since the copy. Putting back its directory changes no byte.
All disks and etcd are then as after one old disk and one crash, from which the group must recover by itself, so no rule can tell the two apart. The leader overwrites the other restored disk, and no acknowledged write is lost.
**Failed attempt:** evicted and unreachable members did not count towards the majority either. That refused the copy, but left a group without a leader in 10 of 159 simulator seeds, which stay within f lost disks.

Under a leader of 0.5.0, a rebuild sets no `rebuilt_epoch`. A lower value only makes a standby refuse more: disks that are mounted late after that rebuild pass for a cold copy, and the error
advises starting their servers without them. Nothing else records that rebuild, so no rule can accept them.

**Cost.** A member's start waits up to 1 s for silent peers, and adds a key of 36 bytes. `member.obsolete-TIME` stays until an operator deletes it.
A start of the whole cluster makes one catalog change. A group that restarts with mostly old copies serves no row until the operator moves them aside, even if the other disks could rebuild them.
That includes a group in which old and emptied disks together are a majority.

**Tests.** `test_a_member_that_missed_a_cold_copy_sets_its_data_aside`, `tests/cluster/test_etcd_history.py`, and the scenarios `OldDiskMajority.*` and
`DivergedHistory.NoCoordinatorAdoptsTheMetadataOfADiscardedHistory`.

## Failed attempts

- **A run id in the member's name,** written to its directory before the start and compared with the member list. Another independent tester (a model) broke it. A member whose disk
  stalls answers the list from its old state, so both current members discarded their data. A full disk prevented the start, and a rollback to 0.5.0 changed the name.
  The member list is now read after a linearizable read on the same endpoint, also for moved and empty members.
- **Refusing every majority that needs old copies** failed `LateMount.LosesNoRow`: four of seven disks returned after their servers had been rebuilt on the mount points.

All tests ran with etcd 3.4.23. The available packages of Debian 12 and conda-forge had no newer version.
