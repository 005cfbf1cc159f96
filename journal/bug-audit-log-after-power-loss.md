# `cluster audit` refused the logs after a power loss

**Finder:** the power-loss test, written by a developer (a model).

**Symptom.** "line 3: unreadable, or longer than 256 bytes".

**Cause.** ext4 had kept the log's new size without its unsynced content, so the torn line was a long run of zeros.

**Fix.** The checker treats such a run like any torn line. It costs nothing.

**Tests:** `AuditChecker.AcceptsTheZerosThatAPowerLossLeaves` and `tests/faults/test_power_loss.py`.

## Zeros before intact lines

An independent tester (a model) got "malformed entry" after a power loss that kept later sectors than the one it lost. The checker accepted zeros only
directly before a header, and refused a truncated header. It now skips each line with a NUL byte and checks the following ones, and treats a truncated
header as a torn line. If the zeros replace the header of a changed read budget, the entries up to the next header are checked against the old budget.

**Tests:** `AuditChecker.AcceptsAZeroedRangeAtAnyOffset`, `FindsAViolationAfterAZeroedRange` and `AcceptsATruncatedHeaderBeforeAHeader`.
