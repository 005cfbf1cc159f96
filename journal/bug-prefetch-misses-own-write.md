# A prefetched input missed its own trainer's restore or put

- **Found by:** an independent tester (a model).
- **Symptom:** After `prefetch` and `restore_snapshot`, the forward call returned the discarded -1000 instead of 0.
- **Cause:** Only the steps and views of the same weight marked rows as outdated.
- **Fix:** Every write and restore of the Python client notifies the prefetched inputs of that table in the process. A load marks its rows even if
  another rank has stored them first.
- **Cost:** A context manager per write call, and a sort of its ids while the table has a prefetched input.
- **Test:** `tests/python/pytorch/test_module_idioms.py`, `test_prefetched_input_sees_the_writes_of_its_process`.

Open: a raw copy of a `follow_name` module misses its table's replacement. It could observe all tables, as a prefetch does, but every write of the process would then read the whole copy again, so that was not tried. The last test in that file is expected to fail.

**Later bugs of this kind:**

- [A prefetched input missed an import that replaced its table](bug-prefetch-misses-import.md)
- [A prefetch raised for a row that had been written since](bug-prefetch-of-unwritten-row-raises.md)
- [A prefetch missed another client's queued write](bug-prefetch-misses-queued-write.md)
