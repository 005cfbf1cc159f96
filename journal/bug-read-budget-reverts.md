# A standby that missed `set-read-budget` restored the earlier budget

**Found by** an independent tester (a model).

**Symptom.** After that standby's takeover, the servers served about 4,000 symbols/s with a budget of 200.

**Cause.** A leader took the budget from its own file, and nothing ordered two files.

**Fix.** The command increments `address_revision`. A view stores its leader's budget, a hash of its nodes, and the last revision at which that hash changed. A standby that
has that revision, but not the view's, adopts the view's budget and revision. It reads the view whenever most servers refuse it. `status` still reports its file as outdated.

**Rejected.** A new key in `cluster.toml`, which 0.5.0 would refuse. Keeping the standby from leading, which turns the leader's failure into an outage.

**After a rollback.** A tester (a model) suspected that a move under 0.5.0 could pass for a change of the budget. By reading, it cannot: 0.5.0 stores no address revision in the view, so
a standby adopts only a revision from before that move, and the next leader of this release records the move.

**Cost.** Three fields in the view, and one etcd read per takeover timeout by a standby that hears no majority. A standby of 0.5.0 that missed the command cannot lead until `cluster deploy`.

**Tests.** `test_a_standby_that_missed_the_change_keeps_the_new_budget` and the scenario `AddressChange.ARunningStandbyAdoptsALaterReadBudget`.
