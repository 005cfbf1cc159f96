# The index of a queued write aborted the process at a memory limit

An independent tester (a model) found that the index of a queued write's ids could still abort the process. It is now reserved at once, and a failure ends the write
with `kUnavailable`. That costs index space for repeated ids. Test: tests/python/test_unstarted_calls.py.

**Earlier bug of this kind:** [A large call aborted the process at a memory limit](bug-memory-limit-aborts-client.md).
