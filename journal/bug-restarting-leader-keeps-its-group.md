# A coordinator that keeps restarting wins every election

**Found by** the simulator, with seed 1200002636 at a49beb1f.

**Symptom.** A zone with the leader failed 44 times in 5 s. Its coordinator won all seven terms, the healthy standby none, and a lookup timed out.

**Cause.** The takeover backoff is in memory. A restart resets it, while the standby's rises with each term, to 2.1 s with the default lease. So once the standby has lost one election, the restarted coordinator is always first.

**Open.** No fix was built. A backoff at every start would delay the recovery of a group with one coordinator. The level could instead be stored beside the log stamps, or the servers could report the age of their term.

**Test.** `RestartingLeader.IsReplacedByAHealthyStandby` expects the failure: the standby has not led after 20 restarts.
