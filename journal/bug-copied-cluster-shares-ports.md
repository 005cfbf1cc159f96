# A started copy of a local cluster took the original's clients

**Found by** an independent tester (a model).

**Symptom.** `cluster up` ran in a copy of the directory while one coordinator of the original was down. Clients of the original then read old rows,
and their acknowledged writes went to the copy.

**Cause.** The copy has the same cluster id and secrets, and `up` moved only the ports that were bound at that moment.

**Fix.** The file `port-owner` records the path and the inode of the directory to which the ports belong. In any other directory, `up` moves all ports,
even if the original is stopped, and no other command starts a node before that. A directory that was renamed, has replaced the owner at its
path, or has no record keeps its ports if all are free, and otherwise moves all.

**Cost.** A move to another file system counts as a copy, so clients must read `cluster.toml` again.

**A copy from release 0.5.0** has no record, and its bytes equal the original's. But the file of its etcd certificate was created later than the certificate, so `up` moves its ports too.
That needs a file system with creation times, and a copy made at least 2 s after the cluster. Moving the ports of every directory without a record would have cut off the clients of each upgraded cluster.
Until `up` has run in a copy, its `cluster.toml` is a valid client file of the original.

**Open: such a copy also moves its ports at the original's path.** An independent tester (a model) found that. No file that 0.5.0 writes contains the directory's path, logs included, so the directory cannot tell
a restore from a second cluster. Keeping the ports would bring back the lost writes above. Moving them prints a warning, and clients must read `cluster.toml` again.

**Tests.** The tests of copied directories in `tests/cluster/test_diverged_histories.py`, one of which is expected to fail.
