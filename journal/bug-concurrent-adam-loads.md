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
- **Simulator:** In every fourth seed, up to three clients put random subsets of m, v and t, and read them, under all faults. Each part that is read must come from its last put up to that version.
  The planted bug `overwrite_kept_state_parts` fails that check.
- **Spin:** The models are unchanged. The mask only selects the bytes that the primary computes for a new version. The replication model represents a version without its bytes, and no model
  has optimizer states, so the mask changes no modelled message, state or rule.
