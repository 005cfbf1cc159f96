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
