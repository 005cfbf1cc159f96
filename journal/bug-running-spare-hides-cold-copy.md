# A running spare disabled the checks of a cold copy

**Found by** an independent tester (a model).

**Symptom.** A spare kept running while a cold copy was put back. A member that had missed the copy then rejoined and served discarded values. With an etcd that had
missed it, a leader applied a later drop to the restored disks.

**Cause.** A standby began no branch, and checked no disk, if any server had heard a leader since its start. A spare has, but it gets no views, so nothing
shows which history that leader had.

**Fix.** Only members that are not out count. The model of histories has only such members.

**Cost.** None.

**Test.** `RunningSpare.DoesNotLetANewerEtcdTakeOverAColdCopy`.
