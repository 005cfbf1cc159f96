# An import missed the modification of a shard in Fortran order

An independent tester (a model) modified a shard in Fortran order after its transposition, and then another shard. The table had the old rows of the first and the
new rows of the second, because the second read used the transposed copy. The transposition now keeps a hash per 16 MiB, and each part compares the
original with them once all parts have sent their rows, one block per step so that no timeout expires. Such a file is read three times.

**Test:** `test_fortran_file_that_changes_after_its_transposition_creates_no_table`.

**Earlier bug of this kind:** [An import published a mix of a file's old and new rows](bug-import-of-modified-file.md).
