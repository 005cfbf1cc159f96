# `cluster status` showed a read budget of 0 during an upgrade

An independent tester (a model) saw `read_budget` 0 during an upgrade, because a server of 0.5.0 omits that field. `status` now ignores such servers
(`ClusterStatusTest.TheReadBudgetIgnoresServersThatReportNone`).

**Earlier bug of this kind:** [`cluster status` and `cluster down` reported false success](bug-status-hides-faults.md).
