# `cluster audit` refused a log with zeros before intact lines

An independent tester (a model) got "malformed entry" after a power loss that kept later sectors than the one it lost. The checker accepted zeros only
directly before a header, and refused a truncated header. It now skips each line with a NUL byte and checks the following ones, and treats a truncated
header as a torn line. If the zeros replace the header of a changed read budget, the entries up to the next header are checked against the old budget.

**Tests:** `AuditChecker.AcceptsAZeroedRangeAtAnyOffset`, `FindsAViolationAfterAZeroedRange` and `AcceptsATruncatedHeaderBeforeAHeader`.

**Earlier bug of this kind:** [`cluster audit` refused the logs after a power loss](bug-audit-log-after-power-loss.md).
