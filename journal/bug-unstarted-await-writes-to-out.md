# An await that was cancelled before its start kept writing to out

An independent tester (a model) found that `asyncio.wait_for(future, 0)` cancels its wrapper task before that calls `__await__`. The future now implements the coroutine
protocol, so asyncio needs no wrapper. Test: tests/python/test_unstarted_calls.py.

**Earlier bug of this kind:** [A cancelled await kept writing to out](bug-cancelled-await-writes-to-out.md).
