# `create_snapshots` failed long before its timeout

An independent tester (a model) saw `create_snapshots` fail after 3 s while rows were closed, because the client stopped after three abandoned attempts.
It now retries until its timeout. Each attempt pauses writes for up to 1 s, so those after the third follow a backoff of 1 to 8 s. A timeout during
an attempt has an unknown outcome.

**Test:** `ExportSnapshot.ACreationIsRetriedUntilEtcdIsFastAgain`.

**Earlier bug of this kind:** [Simultaneous exports abandoned each other](bug-simultaneous-snapshots-abandoned.md).
