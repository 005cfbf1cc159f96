# The error of a queued write was lost

**Found by** two independent testers (models).

**Symptom.** `flush` and the exit status reported success for failed writes, after an asynchronous optimizer step, after a
snapshot call, or if an exit handler had queued the write.

**Cause.** The error is delivered once. The optimizer took it for its own dropped state and retried. Snapshot calls flushed.
During the interpreter's finalization, the conversion to an exception failed in an import.

**Fix.** The optimizer never retries `enqueue_writes`. Snapshot calls leave the error in the queue, and only a snapshot that would
lack the write is refused. `FinalFlush` reports without Python code, and also covers clients that outlive the interpreter.

**Cost.** `create_snapshot` of the affected table fails until `flush` has reported the error.

**Test.** tests/python/test_queued_writes.py, tests/python/test_client_lifetime.py and tests/python/pytorch/test_queued_errors.py.

**Renames and exports.** Another independent tester (a model) found that both waited for the queue but ignored its errors, so `rename_table(replace=True)` dropped
the old table for one that lacked a write. They now share the snapshot's check, and likewise fail until `flush`. Tests: `test_*_is_refused_while_an_error_is_unreported`.

A third tester (a model) found that an optimizer state could still be exported, because the check used its id while the queue records its parent's. It now uses the parent's.
Test: `test_export_of_a_state_is_refused_while_the_error_of_a_step_is_unreported`.
