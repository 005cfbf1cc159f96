# A second deletion of the logs stopped the servers

An independent tester (a model) deleted the logs again 0.1 s after their restoration, and the servers stopped and lost their stores. Four steps
went by a file's name, although a descriptor had the data:

| Step | Now |
|---|---|
| The first durable write, or direct read, opened a second descriptor. It could also reach another file of that name. | The new descriptor must have the same inode. Otherwise the first one is used, with `fdatasync`. |
| The copy of a log was renamed and opened again | The copying starts again |
| A new checkpoint was renamed, and at a start opened again | It stays open, and is copied back like a log |
| A dropped table's files were truncated and removed | A missing file is skipped |

Reopening through `/proc/self/fd` would have been shorter, but a server does not otherwise need `/proc`. A server that is killed before the copy is complete still loses its store.

**Tests.** `FileDamageTest.*`, `PosixStoreTest.ALogFileThatIsDeletedAgain*` and `PosixStoreTest.AnOpenFileDoesNotAccess*`.

**Earlier bug of this kind:** [A deleted symbol file went unnoticed until the next start](bug-deleted-symbol-file.md).
