# A view's raw memory missed the writes of other handles

An independent tester (a model) found a stale copy after a write through `open_optimizer_state`, which notified under the state's creation id and not its table's, and after
a queued write of a second client, which the copy's read overtook. While a copy of another client exists, `enqueue_writes` on its table now waits for the write.
Tests: `test_raw_memory_follows_writes_through_the_handle_of_a_state` and the next.

**Earlier bug of this kind:** [A write through a view's raw memory was lost](bug-raw-memory-write-lost.md).
