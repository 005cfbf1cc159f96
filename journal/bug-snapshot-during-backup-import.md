# A snapshot cost a replacing import of a backup its progress

**Finder:** an independent tester (a model).

**Symptom.** A table took a snapshot while a sparse backup's import was replacing it. The import failed at its end, and its repetition started from the first row.

**Cause.** The import dropped its progress table before the rename, which the snapshot made fail.

**Fix.** It checks for a conflict before that drop, at the cost of one catalog read.

Part 0 also begins an import of the table's name that it never seals, so the existing rule refuses the snapshot. The rename removes that entry, and its lease
ends 30 s after the process. That costs one more catalog change.

**Tests:** `tests/python/test_replacing_backup_import.py`.
