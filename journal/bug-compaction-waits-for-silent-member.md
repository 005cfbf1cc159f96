# `compact-etcd` waited for a silent member

**Found by** an independent tester (a model).

**Symptom.** With a paused member, the command had not ended after 420 s. `replace-host` refuses during a `NOSPACE` alarm, so it had to wait too.

**Cause.** The compaction and the defragmentation each gave that member their timeout of 5 minutes.

**Fix.** Both go only to the members that answer a status request. The others get the same warning as a stopped member.

**Cost.** One more request per member. A member that falls silent after it still uses up the timeout.

**Test.** `test_compact_etcd_skips_a_silent_member`.
