# A table that was created small and then resized broke the memory bound

**Found by** an independent tester (a model).

**Symptom.** A table of 1 row was resized to 4 million and written. The server took 275 MB at 2.8 million symbols.

**Cause.** The bucket size follows the row count at creation, so each added symbol had its own bucket summary.

**Fix.** The store keeps added stripes in an [extension](../docs/formats/symbols.md#extensions) with large buckets. Larger buckets in the placement would
have been simpler, but clients of earlier releases would then look for rows in the wrong stripes.

**Cost.** A catch-up reads an extension's index pages to compute its digests. Release 0.5.0 cannot read a store that has an extension.

At first it refused to start on one, which another tester (a model) showed to break the documented rollback. A marker entry now makes it rebuild the store from its peers.
A rollback with a full stop, or without redundancy, remains impossible; it deletes nothing.

**Limits.** Stripes up to the highest that an earlier release has stored keep their small buckets until the server is rebuilt. The saving is proportional to the
share of each 256 stripes that a server holds. That is still open: with `replica3` on 60 servers and 7,000 symbols per server, the checkpoint, which lists
the summaries, has 40,960 bytes, against 12,288 for a table that was created at its final size. No fix was tried, and `GrownTableWithSlotMap.NeedsFewBucketSummariesOnManyReplicas` is expected to fail.

**Tests.** `GrownTable.*` in `tests/simulation/scenarios/grown_table_test.cpp`. `RollbackTest.*` applies the replay rules of 0.5.0.
