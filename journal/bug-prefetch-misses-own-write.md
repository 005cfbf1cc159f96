# A prefetched input missed its own trainer's restore or put

- **Found by:** an independent tester (a model).
- **Symptom:** After `prefetch` and `restore_snapshot`, the forward call returned the discarded -1000 instead of 0.
- **Cause:** Only the steps and views of the same weight marked rows as outdated.
- **Fix:** Every write and restore of the Python client notifies the prefetched inputs of that table in the process. A load marks its rows even if
  another rank has stored them first.
- **Cost:** A context manager per write call, and a sort of its ids while the table has a prefetched input.
- **Test:** `tests/python/pytorch/test_module_idioms.py`, `test_prefetched_input_sees_the_writes_of_its_process`.

A later tester found that `import_table(replace=True)` did not report its change either: test_prefetch_after_import.py.

Another found that a prefetch of an unwritten row raised `UnwrittenRowError` although the process had written the row since: the forward call raised the first read's error before
it merged the new rows. If the process has written any of the input's rows, it now repeats the whole lookup: test_prefetch_of_unwritten_rows.py.

A third found that a prefetch or raw copy stayed stale if another client's queued write was in progress at its creation. Each client now lists its queued writes. Such a prefetch reads its rows again, and such a copy first waits
for the write. `drop_table` and a put to an optimizer state that is a module's table now notify too: test_prefetch_of_other_handles.py.

Open: a raw copy of a `follow_name` module misses its table's replacement. It could observe all tables, as a prefetch does, but every write of the process would then read the whole copy again, so that was not tried. The last test in that file is expected to fail.
