# A version mismatch ends as an unknown outcome while a group lags

[Table incarnations](table-incarnations.md) have replaced the mechanism and the tests below, and closed what was open.

**Found by** the simulator, in about 1 of 10,000 seeds: 330005857, 340026742, 340042771 and 340044024.

**Symptom.** A compare-and-set whose first attempt was unanswered ended with `kOutcomeUnknown` long before its timeout, without any restore. That outcome is safe, but needless.

**Cause.** The client gave up if, at the mismatch, its view of the group could not show that no restore will lower the row's version. In the first two seeds, the call named
the newest catalog generation of any group, and its own group's view was older. In the other two, the client had just lost its leader, and with it the view's generation.

**Fix.** The client fetches a view and retries, until a mismatch is permanent, an attempt applies, or the call times out. The condition for reporting a mismatch is unchanged.

**Cost.** While the group cannot get the catalog, as when etcd fails, such a call takes its whole timeout and repeats its attempt about ten times per second.

**Failed attempt.** A retry for one settle timeout did not fix the first seed: the group lagged for longer.

**Open.** If the lag outlasts the timeout, the outcome is still unknown. The call could name its own group's generation, but every compare-and-set would then need a fresh view of that group. That was not tried.

**Tests.** `Refusals.AMismatchSettlesADelayedAttemptAfterTheClientHasLostItsLeader`, `RefusalsInTwoGroups.AMismatchSettlesADelayedAttemptOnceItsGroupHasAnotherTable` and
`RefusalsInTwoGroups.ARetryAfterAMismatchAppliesOnceItsGroupHasTheRestore` fail without the fix. `RefusalsInTwoGroups.*LacksAnotherTable` expects the remaining failure.
In `RefusalsInTwoGroups.AMismatchDuringARestoreSettlesNoDelayedAttempt`, the restore call has twice the timeout, since the compare-and-set now uses all of its own. The assertions are unchanged.
