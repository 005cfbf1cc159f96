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

**Later bugs of this kind:**

- [`cluster status` reported a running etcd as down](bug-status-reports-etcd-down.md)
- [`cluster status` showed a read budget of 0 during an upgrade](bug-status-shows-budget-zero.md)
- [`cluster status` succeeded while a row was corrupt on all its holders](bug-status-hides-unreadable-rows.md)
