# The export of an optimizer state ignored a queued write's error

An independent tester (a model) found that an optimizer state could be exported while a queued step's error was unreported, because the check used its id while the queue records its parent's. It now uses the parent's.
Test: `test_export_of_a_state_is_refused_while_the_error_of_a_step_is_unreported`.

**Earlier bug of this kind:** [The error of a queued write was lost](bug-queued-write-error-is-lost.md).
