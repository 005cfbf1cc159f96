# One disk from a discarded history stopped its group, and `rebuild-metadata` deleted all tables

**Found by** an independent tester (a model).

**Symptom.** A cold copy was put back on 14 of 15 servers to undo a drop. After the last server returned, no standby took over, and the
error advised `rebuild-metadata`. That command exited with 0 and dropped both tables. The servers then deleted their symbols.

**Cause.** Only the catalog had a lineage, and the rebuild ignored it: it dropped a table that any one server lacked, and overwrote
etcd without reading it. Views had no lineage at all. So a discarded history without a catalog change passed for the current one, and
its higher epoch deposed the leader.

**Fix.**

- A view lists its last 64 *branches*. A branch has a random id, and begins when no server has heard a leader since its start, which
  includes every start from a copy. Two views have diverged if their branches differ at the lower epoch.
- A leader treats a diverged server as silent, and `cluster status` names it. Nothing overwrites its disk. A standby disregards such
  servers unless they are a majority, and each refusal names the servers.
- The rebuild refuses if two servers of a group have diverged, if the newest view or etcd's shows that more than f disks are old copies,
  or if it would drop a table that etcd has and whose drop has not completed.

**Rejected.** Rebuilding the diverged server automatically: if the majority started from the wrong copies, it holds the last good one.
A list of terms instead of branches: ordinary takeovers would exhaust it, and a coordinator of 0.5.0 would leave gaps in it.

**Cost.** Up to 772 bytes per view. A diverged server stays out until an operator removes its directory. That includes a server that was
silent during a rebuild and alone had a later view. Where both
histories were written by 0.5.0, only their catalogs distinguish them. `tests/model/histories.pml` checks the rules.

**After 64 restarts.** At first, a view that was older than all listed branches counted as an ancestor, so a tester (a model) saw a discarded disk pass. Now it counts as diverged.
A full list first discards the ids of branches in which no known disk is, so a member that was merely down for that long still rejoins. A former member that has no position, and is down
during a start more than 64 restarts later, needs an empty directory. The scenario is `DivergedHistory.ManyRestartsConfuseNoDiscardedDiskWithAnOldOne`.

**Tests.** `tests/cluster/test_diverged_histories.py`, `tests/unit/metadata/rebuild_checks_test.cpp` and the scenario
`DivergedHistory.AServerWithAHigherEpochFromADiscardedHistoryDeposesNoLeader`.
