# `BatchstoreNoStandby` counted a standby that could not lead

**Found by** an independent tester (a model).

**Symptom.** A standby that had missed `replace-host` could not take over, but the alert was not even pending.

**Cause.** The rule counted the running coordinators.

**Fix.** Each coordinator exports a hash of the nodes in its `cluster.toml`, and the rule omits those whose hash differs from their leader's. The hash excludes the read budget,
which a standby takes from etcd. A coordinator of version 0.5.0 has no hash, and still counts.

**Test.** A case in `tests/cluster/alert_tests.yml`.
