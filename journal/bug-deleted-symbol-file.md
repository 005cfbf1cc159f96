# A deleted symbol file went unnoticed until the next start

**Found by** an independent tester (a model), as a lead. A store test reproduced it.

**Symptom.** The server kept counting as a copy of symbols that its next restart would lose.

**Cause.** The scrubber read through the open descriptor.

**Fix.** At most once per second, a scrub compares the open files with the directory, and copies a deleted one back. Closing the descriptor and repairing the
symbols would have been simpler, but it may hold the last copy.

The first version stopped the server if the copy met a read error, which a random simulation found. A defective block is now still read through the old descriptor, and any other error postpones the copy.

**Cost.** One directory listing per second while scrubs run. The copy needs the file's space again, and holds up symbol writes, which may evict the server.

**Limit.** A deleted log file is still noticed only at the next start, which then rebuilds the store.

**Test.** `FileDamageTest.AScrubRestoresASymbolFileThatWasDeletedWhileOpen`.
