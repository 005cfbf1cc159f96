# Callbacks deadlocked when they waited for the calls that they had cancelled

**Found by** an independent tester (a model).

**Symptom.** Two clients whose callbacks cancel each other's calls still deadlocked if each callback called `wait` after `cancel`.

**Cause.** The released `cancel` returns while the call's callback still runs, and the result is published only after that.

**Fix.** The release also publishes the result, to the callbacks of other clients only.

**Cost.** One `Status` per call.

**Test.** `ClientExit.CallbacksOfTwoClientsReadTheResultsOfTheCallsThatTheyCancel`.

**Earlier bug of this kind:** [Callbacks of two clients deadlocked when they cancelled each other's calls](bug-callbacks-cancel-each-other.md).
