# `replace-host` and a full etcd passed the check before a restart

An independent tester (a model) found two gaps in the check that etcd is up: `replace-host` skipped the check, although it cannot start an external etcd, and a full etcd passed it. All topology commands,
`restart` and `deploy --full-stop` now share `check_etcd_writable`, which also fails on an alarm.

**Tests.** `test_no_command_stops_a_leader_while_an_external_etcd_is_down` and `test_a_full_etcd_is_reported_and_compacted`.

**Earlier bug of this kind:** [`cluster restart` and `expand` stopped a cluster whose etcd was down](bug-restart-without-etcd.md).
