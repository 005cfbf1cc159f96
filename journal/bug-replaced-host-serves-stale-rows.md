# A replaced host that resumed served stale rows

**Found by** an independent tester (a model).

**Symptom.** A host with the leader and two of three servers was suspended, replaced and resumed. 20 s after a put of 2, clients read 1.

**Cause.** `replace-host` took silence for death, and gave the same server ids to new processes, so the group had two majorities. The old
leader could not learn of its successor from etcd, whose renewed certificate it did not trust.

**Fix.** No message can fence processes that form a quorum among themselves, and leaders must serve while etcd is down. So the command reads
the newest view from the servers, and refuses if the silent members, those on other hosts included, are a majority of the positions or of the witnesses.
Only the operator can know that such a host is dead, and states it with `--confirm-stopped`. A host that boots again is harmless, since
its coordinator starts as a standby; see [the next bug](bug-replaced-coordinator-leads.md).

At first, the check saw only the moment of the edit, and a repetition skipped it. A server that was cut off afterwards could complete the old majority. Now the command restarts the
coordinators first, and starts the moved servers only when every quorum has a server whose view has the new `address_revision`. `tests/model/addresses.pml` checks that rule, and so does
`test_moved_servers_start_only_after_the_earlier_quorums_are_fenced`.

**Limit.** Only the first check applies if the operator starts the moved servers, or if exactly half of a group is silent, since it then has no leader without them.

**Cost.** The command needs the node secret, and one more option for a host that holds a quorum.

**Test.** `test_a_silent_host_with_a_quorum_is_replaced_only_if_confirmed_stopped`.
