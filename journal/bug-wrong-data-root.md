# `expand` derived a wrong data root

**Found by** an independent tester (a model), by reading.

**Symptom.** With `data_directory = "/mnt/disk0"` for `server-0`, new servers got directories directly below `/`.

**Cause.** The root was always the grandparent of the first server's directory.

**Fix.** It comes from the first node whose directory has the form `ROOT/NAME/data`, and is otherwise `/var/lib/batchstore`. That also covers an etcd member that `remove-host` moves.

**Test.** `Topology.InfersTheDataRootOnlyFromPlannedDirectories`.
