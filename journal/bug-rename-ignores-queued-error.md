# Renames and exports ignored a queued write's error

An independent tester (a model) found that renames and exports waited for the write queue but ignored its errors, so `rename_table(replace=True)` dropped
the old table for one that lacked a write. They now share the check of `create_snapshot`, and likewise fail until `flush`. Tests: `test_*_is_refused_while_an_error_is_unreported`.

**Earlier bug of this kind:** [The error of a queued write was lost](bug-queued-write-error-is-lost.md).
