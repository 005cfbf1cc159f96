# `remove-host` stopped the leader while etcd had no quorum

An independent tester (a model) found that `remove-host` drained and stopped the host's nodes before it started the etcd members. Without a quorum it stopped the serving leader, or timed out in the drain.
It now starts the stopped members on the other hosts first, and changes nothing until etcd is up. `test_remove_host_stops_no_leader_while_etcd_has_no_quorum` and
`test_remove_host_starts_a_stopped_etcd_member_before_it_drains` show both cases.

**Earlier bug of this kind:** [`cluster restart` and `expand` stopped a cluster whose etcd was down](bug-restart-without-etcd.md).
