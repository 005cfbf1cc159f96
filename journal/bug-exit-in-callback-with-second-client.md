# An exit inside a callback hung or crashed beside a second client

**Found by** an independent tester (a model).

**Symptom.** One client's callback called `exit(3)` while another client had queued writes. The process hung, crashed or ended with 0.

**Cause.** Only the exiting client stopped its callbacks and waits. The exit waited for the other one, whose callbacks blocked on a shared mutex
or in `cancel`, and whose `flush` let the main thread exit too.

**Fix.** The exit handler marks the process. Other clients then skip the callbacks of all calls but the exiting thread's, and only that thread sees their results.
A `cancel` of the exiting client's call returns. Blocking calls on other clients still end, so that a static destructor can join their threads.

**Cost.** A callback that is already blocked on the exiting thread's mutex still blocks its client. The exit then waits until 1 s after that client's last
write deadline, prints an error, and does not end with 0.

**Open.** That delay remains. The exit cannot tell a blocked callback from a slow one, so a shorter wait would lose the writes that are queued behind a slow one.
The exiting thread cannot run the other client's loop either, because the callback may return into it at any time.

**Tests.** `ClientExit.InsideACallbackFinishesTheWritesOfAnotherClient` and `ClientExit.InsideACallbackReportsTheWritesOfABlockedClient`.
`ClientExit.InsideACallbackIsNotDelayedByABlockedClient` expects the delay.

**Earlier bug of this kind:** [An exit inside a callback lost queued writes](bug-exit-in-callback-loses-writes.md).
