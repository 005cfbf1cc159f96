# No takeover from a leader of 0.5.0 without three of its witnesses

**Found by** an independent tester (a model). [The fix for a stopped clock](bug-stopped-clock-stale-read.md) had caused it.

**Symptom.** During a rolling upgrade of `simplex15`, the leader, still of 0.5.0, crashed with f = 3 servers. The upgraded standby never opened its term.

**Cause.** A successor had to fence a majority of the stored view's witnesses, and 0.5.0 stores at most five for any f. The same held for a stopped
cluster of 0.5.0 that was started with this release.

**Fix.** If the stored view has fewer witnesses than this release chooses, a successor that cannot fence them waits for the leases, as 0.5.0 does.
A leader of this release lets such witnesses confirm nothing, so its own reads never depend on a clock.

**Cost.** A leader of 0.5.0 whose clock stops while it is cut off with three witnesses can serve stale rows, as under a successor of 0.5.0. Its
successor receives the same messages as when those four nodes have crashed, so no rule prevents that and also serves with f servers down.
The first takeover after an upgrade probes all positions until its next view.

**Tests.** `InheritedWitnesses.*`, and the model's instance `inherited_witnesses`.
