# The Python client under AddressSanitizer

An independent tester (a model) saw one rank abort with `malloc_consolidate(): unaligned fastbin chunk detected`, 1 s after a coordinator was killed and 3 s after a restore.
That process also ran a local sparse model under Gloo, which had crashed once without batchstore.

- **Run:** Three trainers used the native module of the `asan` preset, with `LD_PRELOAD` of libasan and `PYTHONMALLOC=malloc`, on `replica3` for 300 s. They ran prefetches, synchronous
  and asynchronous steps, raw copies and lookups with a timeout of 2 ms. Meanwhile the table was restored 41 times, and the leader was killed 41 times.
- **Result:** 12,006 steps succeeded, and 1,048 calls timed out, were cancelled or had an unknown outcome. AddressSanitizer and UBSan reported nothing.
- **Limits:** The trainers formed no process group, PyTorch was not instrumented, and leak detection was off. The abort did not repeat, and its cause is unknown.
