# Ranks that loaded one Adam checkpoint reverted each other's writes

- **Found by:** an independent tester (a model).
- **Symptom:** In 1 of 321 loads on 2 ranks, `exp_avg_sq` kept its value from before the load.
- **Cause:** m, v and t share a stored row, and each was written by a separate get and put of that whole row.
- **Fix:** `load_state_dict` writes all three in one put. Keyed optimizers and `torch.distributed.checkpoint` copy entries separately, so a put names the
  parts that the row's primary keeps. The mask uses a field that a put left unused, and the wire version stays.
- **Failed attempt:** A lock in the default process group's store. It did not cover processes without a common group, and an independent tester (a model) showed that
  a killed holder blocked the job after torchrun's restart.
- **Cost:** None. Servers of 0.5.0 ignore the mask, and keep the race.
- **Test:** `tests/python/pytorch/test_concurrent_state_loads.py`.
