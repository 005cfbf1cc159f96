# An exit inside a callback lost queued writes

**Found by** an independent tester (a model).

**Symptom.** A C++ program called `exit(0)` in `on_complete`. Its queued adds were lost, with status 0 and no message.

**Cause.** The exit handler ran on the client's I/O thread, which cannot wait for itself, and skipped the queue.

**Fix.** The handler runs the event loop again, since the callback never returns. A write that remains unfinished fails the process.

**Cost.** None.

**Test.** `ClientExit.InsideACallbackWaitsForTheQueuedWrites`.
