# A version mismatch ends as an unknown outcome while a group lags

**Found by** the simulator, with seed 330005857 at commit abff163.

**Symptom.** A compare-and-set whose first attempt was unanswered ended with `kOutcomeUnknown` long before its timeout, without any restore. That outcome is safe, but needless.

**Cause.** The call names the newest catalog generation of any group. Its own group's view was older, so it could not show that no restore will lower the row's version.

**Open.** Fetching the view and retrying for one settle timeout did not fix the seed: the group lagged for longer. A retry until the call's timeout was not tried.

**Test.** `RefusalsInTwoGroups.AMismatchSettlesADelayedAttemptWhileItsGroupLacksAnotherTable` expects the failure.
