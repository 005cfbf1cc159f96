# The main thread queued freed memory during an exit inside a callback

**Found by** an independent tester (a model), who tried to break the [fix of that exit](bug-exit-in-callback-stores-freed-memory.md), which caused it.

**Symptom.** While a callback's `exit(3)` destroyed a static vector, the main thread kept queuing puts of it: rows got freed memory in 10 of 10 runs. A main thread that waited for
its last write returned, and the status was 0 in 3 of 50 runs. Conversely, a `flush` of an empty queue never returned, so a static destructor that needed its mutex hung.

**Cause.** The fix let queued writes without a callback complete during the exit, and stopped the main thread only in `flush`, whatever the queue held.

**Fix.** The main thread stops in `enqueue_writes`, in a wait for a queued write, and in a `flush` that has a write to report.

**Limit.** Other threads, and blocking calls, continue during an exit as in any C++ program, so they must not use static objects.

**Open.** A second tester (a model) found two gaps, for which no fix was attempted:

- The main thread stops in `enqueue_writes` with its mutexes, so a static destructor that takes one hangs. The fix caused this, but stays, since storing freed memory is worse.
- It still returns from `wait_for`, and from an `enqueue_writes` that waited for capacity. The queue calls `wait_for` under its own mutex, so stopping there would hang the exit.

**Tests.** `ClientExit.InsideACallbackKeepsTheMainThreadInItsNextCallOnQueuedWrites` and `InsideACallbackLetsTheMainThreadFlushAnEmptyQueue` fail without the fix.
`InsideACallbackLetsTheMainThreadQueueAWriteUnderAMutex` and `InsideACallbackKeepsTheMainThreadInATimedWait` are expected to fail.
