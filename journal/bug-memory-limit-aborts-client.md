# A large call aborted the process at a memory limit

**Found by** an independent tester (a model).

**Symptom.** Under `RLIMIT_AS`, a lookup of 30 million ids ended with SIGABRT, and a large `enqueue_writes` with SIGSEGV.

**Cause.** Nothing caught `std::bad_alloc` on the I/O thread. In the Python module, the exception skipped the restoration of the
GIL.

**Fix.** A call whose start cannot allocate fails with `kUnavailable`, and the GIL is restored. A later failure of a small
allocation on the I/O thread still aborts.

**Cost.** None.

**Test.** tests/python/test_resource_limits.py.

**Later bugs of this kind:**

- [The index of a queued write aborted the process at a memory limit](bug-queued-write-index-aborts-client.md)
- [A tight address space limit ends the process](bug-tight-address-space-limit-aborts-client.md)
