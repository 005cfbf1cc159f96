# Empty disks acknowledged writes, which were then lost

**Found by** an independent tester (a model).

**Symptom.** A `simplex7` cluster started while the data directories of four servers were not mounted, and acknowledged writes for about 2 s. After a
restart with the real disks, the rows had their old values, or two values in one lookup. A rollback to 0.5.0 that opened replacement stores had the same effect.

**Cause.** A member whose old disk cannot be rebuilt stays in sync until the failure detector marks it unreachable. Meanwhile it accepted PREPAREs, and the
leader counted it in their quorums. The real disks later passed the disk check, since those commits had never become stable.

**Fix.** A server refuses PREPAREs until a leader has checked its disk since its start. Marking an old disk unreachable at once would only have
shortened the window, since a PREPARE can be acknowledged before the report arrives.

The first version had the leader defer commits that named an unchecked holder. A second tester found that a running server which only a new leader could not reach
then stalled its rows' writes for 2 s, or until etcd returned: the primary names its holders once. Only the server knows that an earlier leader has checked it.

That cannot stop a server of 0.5.0, so [the rollback needed its own fix](bug-reverted-stores-cover-rows.md).

**Cost.** A PREPARE that precedes the first heartbeat of a restarted server is sent again.

**Tests.** `LateMount.LosesNoWriteThatWasSentMeanwhile`, `CheckedDisk.*`, and the model instance `unmounted_disk`.
