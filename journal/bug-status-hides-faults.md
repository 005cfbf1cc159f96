# `cluster status` and `cluster down` reported false success

**Found by** independent testers (models).

| symptom | cause | fix |
|---|---|---|
| A standby that had missed a change counted as redundancy, although it could not lead, or restored the earlier read budget if it did. | Neither `status` nor `deploy` compared topologies. | `status` lists a standby whose topology differs from its leader's, does not count it, and reports the servers' budget. `deploy` restarts it. |
| With a file from before `expand`, `status` exited with 0 while the added group was down. | It queried only the file's nodes. | It fails if a leader has enough further servers for a group. |
| From another pid namespace, `down` exited with 0 and stopped nothing. | A lock whose owner has no pid there counted as free. | `down`, `stop-node` and `up` fail and name the node. |

`deploy` does not restart coordinators for a file that none of them has yet, since that would complete an expansion whose servers have not replied.

Until that `deploy`, the standby [adopts the later budget](bug-read-budget-reverts.md).

**Not reproduced.** `status` does not read `lacks_restore_source`, but each lost symbol of a snapshot is also a pending repair, so the server shows as `catching_up`.
`test_snapshot_with_unreadable_rows_is_not_restored` checks that.

**Tests.** `tests/cluster/test_topology_checks.py` and `test_commands_refuse_the_nodes_of_another_pid_namespace`.

**A false alarm.** An independent tester (a model) saw "etcd is down" because one standby had outdated certificates: `status` took the union of the coordinators' failed endpoints.
Now every coordinator must fail on all of them (`ClusterStatusTest.EtcdIsDownOnlyIfNoCoordinatorReachesIt`).

**A wrong budget.** An independent tester (a model) saw `read_budget` 0 during an upgrade, because a server of 0.5.0 omits that field. `status` now ignores such servers
(`ClusterStatusTest.TheReadBudgetIgnoresServersThatReportNone`).

**Unreadable rows.** An independent tester (a model) corrupted one row on all its holders, and `status` exited with 0. Servers reported only how many repairs were pending, which is the same if each lacks
another, repairable symbol. Each now also lists its first 32 pending stripes, and `status` fails if the readable servers cannot decode a row of one without the listed symbols. The lists of servers that are
catching up do not count, since those are not readable anyway. A backlog of repairable stripes can hide a later one until it has been repaired, and servers of 0.5.0 list none.
The tests are `test_status_fails_while_a_row_is_corrupt_on_all_holders` and `ClusterStatusTest.MissingSymbolsFailItOnlyIfARowIsUndecodable`.
