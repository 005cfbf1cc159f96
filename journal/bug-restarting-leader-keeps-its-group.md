# A coordinator that keeps restarting wins every election

**Found by** the simulator, with seed 1200002636 at a49beb1f.

**Symptom.** A zone with the leader failed 44 times in 5 s. Its coordinator won all seven terms, the healthy standby none, and a lookup timed out.

**Cause.** The takeover backoff is in memory. A restart resets it, while the standby's rises with each term, to 2.1 s with the default lease. So once the standby has lost one election, the restarted coordinator is always first.

**Fix.** The leader declares the backoff in its stamps, so all coordinators apply the same one. The last leader's coordinator waits one takeover timeout longer, unless it is the only one. See [fast takeovers](fast-takeovers.md).

**Test.** `RestartingLeader.IsReplacedByAHealthyStandby`.
