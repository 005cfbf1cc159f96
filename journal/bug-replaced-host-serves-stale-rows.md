# A replaced host that resumed served stale rows

**Found by** an independent tester (a model).

**Symptom.** A host with the leader and two of three servers was suspended, replaced and resumed. 20 s after a put of 2, clients read 1.

**Cause.** `replace-host` took silence for death, and gave the same server ids to new processes, so the group had two majorities. The old
leader could not learn of its successor from etcd, whose renewed certificate it did not trust.

**Fix.** No message can fence processes that form a quorum among themselves, and leaders must serve while etcd is down. So the command reads
the newest view from the servers, and refuses if the silent members, those on other hosts included, are a majority of the positions or of the witnesses.
Only the operator can know that such a host is dead, and states it with `--confirm-stopped`. A host that boots again is harmless, since
its coordinator starts as a standby; see [the next bug](bug-replaced-coordinator-leads.md).

That check sees only one moment. A server that is cut off afterwards can complete the old majority, while the new leader counts the moved server's fence. So the rule is in the leader: the command marks the
moved servers with `replacement_revision`, and `TermQuorum` deposes the predecessor only if the marked and the unfenced positions together are no quorum. A leader that has opened its term stores its
address revision in the view, which ends the marks' effect. The command then deletes them, because 0.5.0 refuses the key, and a cold copy from before two replacements would otherwise get no leader.
`tests/model/addresses.pml` checks the rule.

**Failed attempt.** The command started the moved servers only after a leader with the new addresses had fenced the others. That did not hold if the operator or `deploy` started them, or if exactly half
of a group was silent, which then had no leader without them.

**Cost.** The command needs the node secret, and one more option for a host that holds a quorum. It installs the files twice, and 0.5.0 cannot read `cluster.toml` in between. A new address revision costs one more view.

**Tests.** `tests/cluster/test_replaced_nodes.py`, and the scenario `ReplacedServer.DeposesNoLeaderUntilATermHasOpenedWithoutIt`.
If `TermQuorum` ignores the marks, that scenario fails with both codes, and so do `TermQuorumTest.AReplacedWitnessDeposesNoPredecessor` and `TermQuorumTest.HalfOfThePositionsDeposeAPredecessorTogetherWithAReplacedServer`.

**Later bugs of this kind:**

- [A repeated `--confirm-stopped` cleared the mark of another host](bug-confirmation-clears-earlier-mark.md)
