# An exit inside a callback stored a destroyed thread_local buffer

**Found by** an independent tester (a model). It is a regression of [an earlier fix](bug-exit-in-callback-stores-freed-memory.md).

**Symptom.** A callback started `put_async` from a `thread_local` vector and called `exit`. The row held freed memory in 12 of 12 runs.

**Cause.** The exit destroys the callback's `thread_local` objects before the hook that finishes the queued writes. That hook's event loop also started and continued all other calls.

**Fix.** The hook first cancels every call that is not a queued write, and its loop starts none. Queued writes own their buffers.

**Cost.** A write of the exiting client that is not queued no longer completes while the exit waits for the queued ones.

**Test.** `ClientExit.InsideACallbackSendsNoDestroyedThreadLocalBuffer` fails without the fix.
