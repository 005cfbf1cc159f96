# The import of a sparse backup lacked rows after a cold copy was put back

**Found by** an independent tester (a model).

**Symptom.** A cold copy was taken during the import, and put back during the same import. It exited with 0, and 34,816 of 60,000 rows were unwritten.

**Cause.** The importer kept its progress in memory, and overwrote the progress row that the copy had restored.

**Fix.** It writes that row with a compare-and-set, and after a mismatch continues from the stored progress. A first version wrote the row again after loading it, with which two
attempts of one part could have undone each other's batches for ever. The second failed its test in one of five runs, when the restart made the mismatch an unknown outcome. Any new version
of the row now lets the import continue.

**Second fix.** If the copy is both taken and put back between two writes of the progress row, the version still matches. I had guessed that this needs a stop within milliseconds.
A second tester kept one group down, so that the batch stayed half acknowledged, and lost up to 8,169 rows in 5 of 6 runs. A batch is now repeated if the client has lost a leader
since before the last write of the progress row, which each cold copy causes.

**Cost.** A takeover repeats one batch. A part of version 0.5.0 still has the bug.

**Tests.** `test_a_sparse_import_repeats_the_rows_that_a_cold_copy_has_discarded` and `test_a_batch_that_spans_a_cold_copy_is_repeated` each fail without their fix.

**Third round.** A further tester found two gaps. A copy from before a resumed attempt had the version that the attempt read, and 16 rows were lost. The attempt now writes the progress row first
(`test_a_resumed_import_outdates_earlier_cold_copies`). And with its connections reset every 0.2 s, an import repeated one batch for ever. A repeated batch is now halved, and the tester's import ends
in 40 s, against 12 s before these fixes. That has no test of its own.
