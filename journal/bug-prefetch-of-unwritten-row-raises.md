# A prefetch raised for a row that had been written since

An independent tester (a model) found that a prefetch of an unwritten row raised `UnwrittenRowError` although the process had written the row since: the forward call raised the first read's error before
it merged the new rows. If the process has written any of the input's rows, it now repeats the whole lookup: test_prefetch_of_unwritten_rows.py.

**Earlier bug of this kind:** [A prefetched input missed its own trainer's restore or put](bug-prefetch-misses-own-write.md).
