# The import of a sparse backup lacked rows after a cold copy was put back

**Found by** an independent tester (a model).

**Symptom.** A cold copy was taken during the import, and put back during the same import. It exited with 0, and 34,816 of 60,000 rows were unwritten.

**Cause.** The importer kept its progress in memory, and overwrote the progress row that the copy had restored.

**Fix.** It writes that row with a compare-and-set, and after a mismatch continues from the stored progress. A first version wrote the row again after loading it, with which two
attempts of one part could have undone each other's batches for ever. The second failed its test in one of five runs, when the restart made the mismatch an unknown outcome. Any new version
of the row now lets the import continue.

**Limit.** If the copy is both taken and put back between two writes of the progress row, the version still matches, and one batch can be missing. The cluster must then stop in the
milliseconds between that batch's acknowledgement and the next write. This is from reading; it was not staged.

**Test.** `test_a_sparse_import_repeats_the_rows_that_a_cold_copy_has_discarded` fails without the fix.
