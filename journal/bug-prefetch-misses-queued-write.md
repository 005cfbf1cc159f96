# A prefetch missed another client's queued write

An independent tester (a model) found that a prefetch or raw copy stayed stale if another client's queued write was in progress at its creation. Each client now lists its queued writes. Such a prefetch reads its rows again, and such a copy first waits
for the write. `drop_table` and a put to an optimizer state that is a module's table now notify too: test_prefetch_of_other_handles.py.

**Earlier bug of this kind:** [A prefetched input missed its own trainer's restore or put](bug-prefetch-misses-own-write.md).
