# A deleted symbol file went unnoticed until the next start

**Found by** an independent tester (a model), as a lead. A store test reproduced it.

**Symptom.** The server kept counting as a copy of symbols that its next restart would lose.

**Cause.** The scrubber read through the open descriptor.

**Fix.** At most once per second, a scrub compares the open files with the directory, and copies a deleted one back. Closing the descriptor and repairing the
symbols would have been simpler, but it may hold the last copy.

The first version stopped the server if the copy met a read error, which a random simulation found. A defective block is now still read through the old descriptor, and any other error postpones the copy.

**Cost.** One directory listing per second while scrubs run. The copy needs the file's space again, and holds up symbol writes, which may evict the server.

**The log and the checkpoint.** A server also kept acknowledging writes into a deleted log file. After each batch, and before its syncs complete, the log now compares
both files with their names, for four `statx` calls. It copies a deleted file back under a temporary name, since a partial copy would pass for a shorter log. If the
name refers to another file, which may be someone's last copy, the server stops. The periodic check also runs without scrubs, and replaces a deleted checkpoint.

**Tests.** `FileDamageTest.*`, of which one deletes all files again at each operation of the restoration, `PosixStoreTest.ALogFileThatIsDeletedAgain*`,
`PosixStoreTest.AnOpenFileDoesNotAccess*` and `test_write_after_the_deletion_of_the_log_survives_a_crash`.

**Later bugs of this kind:**

- [A second deletion of the logs stopped the servers](bug-log-deleted-twice.md)
