# `cluster audit` refused the logs after a power loss

**Finder:** the power-loss test, written by a developer (a model).

**Symptom.** "line 3: unreadable, or longer than 256 bytes".

**Cause.** ext4 had kept the log's new size without its unsynced content, so the torn line was a long run of zeros.

**Fix.** The checker treats such a run like any torn line. It costs nothing.

**Tests:** `AuditChecker.AcceptsTheZerosThatAPowerLossLeaves` and `tests/faults/test_power_loss.py`.

**Later bugs of this kind:**

- [`cluster audit` refused a log with zeros before intact lines](bug-audit-log-zeros-before-lines.md)
