# Callbacks of two clients deadlocked when they cancelled each other's calls

**Found by** an independent tester (a model).

**Symptom.** A lookup was hedged over two C++ clients, and each `on_complete` cancelled the other call. Both clients stopped for ever.

**Cause.** `cancel` waits for the other client's I/O thread, so that the call's buffers are free when it returns. That thread was waiting in `cancel` too.

**Fix.** Callbacks record these waits. The one that would close a cycle first cancels the call of its own client that is awaited, and releases the waiter.
A `cancel` that does not wait was rejected, because a late reply could write to freed buffers. Serving every cancellation during a wait was rejected,
because it would nest callbacks in programs that have no cycle.

**Cost.** One process-wide mutex, which only a callback's `cancel` of another client's call takes.

**Test.** `ClientExit.CallbacksOfTwoClientsCancelEachOthersCalls`.

**Later bugs of this kind:**

- [Callbacks deadlocked when they waited for the calls that they had cancelled](bug-callbacks-wait-after-cancel.md)
