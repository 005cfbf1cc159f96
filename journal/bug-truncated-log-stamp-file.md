# A truncated log stamp file ended all coordinators that shared it

**Symptom.** After `truncate -s 0` of the file of a running local cluster, its group had no leader until `cluster up`.

**Cause.** The file is a shared mapping, and an access beyond its end raises SIGBUS.

**Fix.** A signal handler extends the file, and the access repeats. The sync thread handles a truncation within the last page, which raises no signal. The next replies record the stamps again.
`pwrite` needs no handler, but would cost system calls before each commit, and a lock between the coordinators.

**Tests:** `LogStampFileTest.IsValidAfterATruncationWhileOpen` and `KeepsAStampWhoseStoreRaisedABusError`.
