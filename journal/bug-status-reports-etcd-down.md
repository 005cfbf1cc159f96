# `cluster status` reported a running etcd as down

An independent tester (a model) saw "etcd is down" because one standby had outdated certificates: `status` took the union of the coordinators' failed endpoints.
Now every coordinator must fail on all of them (`ClusterStatusTest.EtcdIsDownOnlyIfNoCoordinatorReachesIt`).

**Earlier bug of this kind:** [`cluster status` and `cluster down` reported false success](bug-status-hides-faults.md).
