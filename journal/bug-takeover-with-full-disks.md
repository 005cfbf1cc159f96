# With full disks, a change of leader stopped lookups

**Found by** an independent tester (a model).

**Symptom.** Another program filled 2 of 7 disks during a put. After a restart of the leader, the put's rows were unreadable until space was freed.

**Cause.** A new leader closes each row with a pending delta until that is rolled forward, which needs a sync on all but w holders.

**Fix.** The leader can now prove that such a delta was not acknowledged.

- A holder whose log waits for space refuses its unsynced PREPAREs before it reports, and omits the deltas that it has only from them.
- If more than w of a row's holders are full, the leader abandons a delta once the holders without it cover the row. It used to do so only after the holders with
  the delta had failed. The model's `abandon_roll_forward` never had that condition, so it covers this rule. Its option `FULL_LOGS` covers the first.

Evicting the full holders was rejected, because the eviction limit allows it for only a few.

**Cost.** One allocation per PREPARE.

**Open.** A delta that was durable on a quorum, and whose commit no holder had learned of, may have been acknowledged. If the logs of more than w of its holders run out
of space in that interval and the leader fails, its row stays closed until space returns. No write is lost.

**A failed attempt.** In the model, a leader committed a delta without a roll-forward if all but w holders reported it in one epoch. Spin found a violation of
`has_single_history` with two writes, a moved primary and two takeovers. The roll-forward's higher epoch is what outranks a later delta on a silent holder, so
the decision must be durable somewhere. Storing it in the view was not tried.

**A second attempt, only in the model.** The leader skips the roll-forward if every holder has reported that delta and no other. With two holders, two writes, a moved primary and two
takeovers, Spin found no violation in 14 million states, but one of `has_single_history` once either holder's log is full. Such a holder omits its unsynced deltas from its
report. If the rule also requires that no holder has an unsynced delta of the row, both instances pass, with 37 and 38 million states. That rule is not implemented. It needs a new field in
the report, does not help if a holder is silent, and was not checked with old disks, rejoins, skipped holders or deltas that depend on another table's.

**Tests.** `ExhaustedDisks.LookupsContinueAfterATakeover`, with 2, 4 and 7 full disks. `StalledDisk.ARowWithADurableUndecidedDeltaIsReadableWithoutLogSpace` expects the
remaining failure.
