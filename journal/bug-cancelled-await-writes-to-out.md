# A cancelled await kept writing to out

**Found by** an independent tester (a model).

**Symptom.** After `asyncio.wait_for` had timed out, the lookup overwrote the rows of a later lookup in the same buffer.

**Cause.** The exception's traceback kept the future alive, so its destructor did not cancel the lookup.

**Fix.** Cancelling an `await` cancels a lookup that has an `out`. Other futures stay usable.

**Cost.** Awaiting such a future again after a timeout needs `asyncio.shield`.

**Test.** tests/python/test_background_calls.py.

**Later bugs of this kind:**

- [An await that was cancelled before its start kept writing to out](bug-unstarted-await-writes-to-out.md)
