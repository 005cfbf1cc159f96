# Lightning could not validate, test or predict on several ranks

- **Found by:** an independent tester (a model).
- **Symptom:** `Trainer(strategy="ddp").validate` raised "aten.copy_.default needs the elements of a weight".
- **Cause:** Outside `fit`, Lightning creates no `DistributedDataParallel`, and broadcasts all parameters with torch's `_sync_module_states`.
- **Fix:** A table's module adds its weight to the names that this function ignores. The ranks share the rows already.
- **Cost:** It depends on that function's name. If a release changes it, the error returns.
- **Test:** `tests/python/pytorch/test_rank_writes.py`, `check_state_broadcast`.
