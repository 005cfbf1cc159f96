# An exit inside a callback lost queued writes

**Found by** an independent tester (a model).

**Symptom.** A C++ program called `exit(0)` in `on_complete`. Its queued adds were lost, with status 0 and no message.

**Cause.** The exit handler ran on the client's I/O thread, which cannot wait for itself, and skipped the queue.

**Fix.** The handler runs the event loop again, since the callback never returns. A write that remains unfinished fails the process.

The first version also ran the application's other callbacks, and ended its waits. A second tester found that `exit(3)` then hung on a mutex that the
callbacks share, or raced with the main thread's `exit(0)` and crashed or ended with 0. Now only the writes continue.

**Cost.** None.

**Tests.** `ClientExit.InsideACallbackWaitsForTheQueuedWrites` and `ClientExit.InsideACallbackResumesNoOtherCodeOfTheApplication`.

**Later bugs of this kind:**

- [An exit inside a callback hung or crashed beside a second client](bug-exit-in-callback-with-second-client.md)
