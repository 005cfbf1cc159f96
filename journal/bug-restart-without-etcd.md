# `cluster restart` and `expand` stopped a cluster whose etcd was down

**Found by** a developer (a model), who followed an independent tester's (a model's) report of an error with a wrong cause.

**Symptom.** The commands restarted the leader, and no standby could take over. They and `status` said only that the group had no leader, and clients blamed the coordinators and servers.

**Cause.** A rolling restart checked the groups, which serve without etcd, but a restarted coordinator or server needs a new view.

**Fix.** A rolling restart waits for etcd before each server or coordinator of a group with a leader. `expand` and `set-read-budget` refuse before any change. The errors name etcd.

**Cost.** With an existing etcd that no coordinator reaches, `cluster restart` times out, so restart them by hand.

**Tests.** `test_no_command_restarts_a_node_while_etcd_is_down`, `test_no_command_stops_a_leader_while_an_external_etcd_is_down` and `test_a_full_etcd_is_reported_and_compacted`.

**Later bugs of this kind:**

- [`replace-host` and a full etcd passed the check before a restart](bug-commands-skip-etcd-check.md)
- [`remove-host` stopped the leader while etcd had no quorum](bug-remove-host-without-etcd.md)
