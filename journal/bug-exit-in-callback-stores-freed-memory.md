# After an exit inside a callback, another client stored freed memory

**Found by** an independent tester (a model). The first two cases are regressions of [an earlier fix](bug-exit-in-callback-with-second-client.md).

| symptom | cause | fix |
|---|---|---|
| A static client's puts stored the content of freed buffers in 38 of 60 runs, and its lookups crashed. | At such an exit, a client's destructor detached its I/O thread, and returned before the calls were cancelled. | The destructor joins the thread. Only if the thread is still in a callback after 1 s is it detached, and then it never continues after that callback. |
| The exit hung while a static destructor joined a thread in `enqueue_writes`. | The exit also skipped the queue's own callback, which frees its capacity. | Only the application's callbacks are skipped. The main thread stays in `flush` and in a client's destructor, so that `main` does not race with the exit. |
| The exit hung on a blocked callback of a static client, if the process had never queued a write or the client was constructed after the first. | An `atexit` handler, which the first queued write registered, detected the exit. | The destructor of a `thread_local` object on each I/O thread detects it, before any static object is destroyed. |

The last change also means that the exiting client finishes its queued writes while the static buffers of its other calls still exist.
Their [`thread_local` buffers may not](bug-exit-in-callback-sends-thread-local-buffer.md).
The tester's programs now end with status 3 and without a wrong row, in all 210 runs.

**Cost.** Two uncontended mutex locks per callback. At such an exit, a callback that runs for over 1 s can outlive the static objects that it uses,
and a thread other than the main one can return from `flush` and call `exit` too.

**Open.** If the process has queued a write, a wait for a call with a callback never ends, so a static destructor that joins the waiting thread hangs.
Running the callback would bring back the deadlock on the exiting thread's mutexes, and ending the wait without it would break the promise that it has run.

**Tests.** `ClientExit.InsideACallback*`: `CancelsTheCallsOfAStaticClientBeforeItsBuffersAreDestroyed`, `KeepsABlockedClientFromResumingAfterItsDestruction`,
`LetsAStaticDestructorJoinAThreadThatQueuesWrites` and `KeepsTheMainThreadInAFlushOfWritesWithoutCallbacks`. Each fails without its part of the fix.
`LetsAStaticDestructorJoinAThreadThatAwaitsCallbacks` expects the open hang.
