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

**Later bugs of this kind:**

- [The export of an optimizer state ignored a queued write's error](bug-state-export-ignores-queued-error.md)
- [Renames and exports ignored a queued write's error](bug-rename-ignores-queued-error.md)
