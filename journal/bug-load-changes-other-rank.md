# A load on one rank changed what another was evaluating

- **Found by:** an earlier promise check, after which it was only documented; an independent tester (a model) reproduced it.
- **Symptom:** Rank 1 read 0 instead of -1.
- **Cause:** The ranks share one table, and a load waits for nobody.
- **Fix:** With synchronous ranks, an overwrite raises unless a collective has followed that rank's last lookup or step. A collective load would hang
  programs that load on one rank. Such a load still changes the rows of all ranks.
- **Cost:** Programs need a barrier before a load in the middle of training.
- **Test:** `tests/python/pytorch/test_module_idioms.py`, `test_rank_does_not_load_while_another_may_evaluate`.
- **Second fix:** A load on only one rank still changed the others' outputs silently. A writer now logs the first row that it changes, with its old and new checksum,
  in the process group's store. Each lookup, step and view read fetches the log, and raises if that row is neither as before nor what its own rank wrote.
  Loads in turn, and a load that its rank reverts, remain valid. Counting loads per rank would refuse the latter.
  It costs one store query per lookup, 80 µs on loopback, and two per step. Test: `test_diverging_ranks.py`.
- **Before DistributedDataParallel:** An independent tester (a model) showed that the last writer's rows stayed, where torch broadcasts those of rank 0, and that rows
  computed from a lookup were applied once per rank. Rank 0 now raises for the first, and the second needs a barrier.
- **Open:** An unfinished `async_op=True` collective passes for a barrier, because the group's sequence number counts started collectives. No fix was tried.
- **Open:** The error follows the write. A writer cannot know whether the others will load too, and waiting for them would hang valid programs in which only rank 0
  loads and evaluates. Ranks whose values agree in the first changed row are not detected. Test: `test_remaining_differences.py`.
