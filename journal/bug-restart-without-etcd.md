# `cluster restart` and `expand` stopped a cluster whose etcd was down

**Found by** a developer (a model), who followed an independent tester's (a model's) report of an error with a wrong cause.

**Symptom.** The commands restarted the leader, and no standby could take over. They and `status` said only that the group had no leader, and clients blamed the coordinators and servers.

**Cause.** A rolling restart checked the groups, which serve without etcd, but a restarted coordinator or server needs a new view.

**Fix.** A rolling restart waits for etcd before each server or coordinator of a group with a leader. `expand` and `set-read-budget` refuse before any change. The errors name etcd.

Another independent tester (a model) found two gaps: `replace-host` skipped the check, although it cannot start an external etcd, and a full etcd passed it. All topology commands,
`restart` and `deploy --full-stop` now share `check_etcd_writable`, which also fails on an alarm.

A third independent tester (a model) found that `remove-host` drained and stopped the host's nodes before it started the etcd members. Without a quorum it stopped the serving leader, or timed out in the drain.
It now starts the stopped members on the other hosts first, and changes nothing until etcd is up. `test_remove_host_stops_no_leader_while_etcd_has_no_quorum` and
`test_remove_host_starts_a_stopped_etcd_member_before_it_drains` show both cases.

**Cost.** With an existing etcd that no coordinator reaches, `cluster restart` times out, so restart them by hand.

**Tests.** `test_no_command_restarts_a_node_while_etcd_is_down`, `test_no_command_stops_a_leader_while_an_external_etcd_is_down` and `test_a_full_etcd_is_reported_and_compacted`.
