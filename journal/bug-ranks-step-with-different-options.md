# Ranks stepped their shares of the rows with different options

- **Found by:** an independent tester (a model).
- **Symptom:** After only rank 0 had loaded `SparseAdam`, rows with equal gradients became -0.1613 and -0.1000 alternately.
- **Cause:** Each rank writes its share with its own step count and learning rate, and the ranks compared only their gradients.
- **Fix:** The same collective now carries a checksum of the step's options. If they differ, all ranks raise before any writes. torch's replicas would diverge.
- **Cost:** 8 bytes per rank and step.
- **Test:** `tests/python/pytorch/test_rank_writes.py`, `check_optimizer_load_on_one_rank`.
