# A tight address space limit ends the process (open)

**Found by** an independent tester (a model).

**Symptom.** With `RLIMIT_AS` up to 800 KiB below the 51 MB that `connect` and `open_table` need, Python ended with SIGABRT or status 127 in 51 of 65 runs.

**Cause.** A small allocation fails on a thread of the client: in OpenSSL, where a check aborts, as an uncaught `std::bad_alloc`, or in glibc's allocation of thread-local storage.

**No fix was attempted.** Only [the allocations at the start of a call](bug-memory-limit-aborts-client.md) are handled. The event loop is not exception-safe, and glibc ends the process itself in the last case.

**Test.** `test_tight_address_space_limit_gives_an_error` is expected to fail.
