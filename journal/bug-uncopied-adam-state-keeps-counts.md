# An uncopied Adam state dict has an old step and new row counts

- **Found by:** an independent tester (a model), with random programs.
- **Symptom:** `SparseAdam` loads its own state dict, trains, and loads that dict again. torch then continues with the old step count and the new moments. A table keeps its rows' higher counts,
  so the bias correction differs: the losses by 0.8% in the test.
- **Cause:** The first load gives the optimizer a new dict. The old one keeps `step` and `counted_step`, while its `row_step` view follows training, so the second load takes the counts for consistent.
- **Fix:** Each step also raises `counted_step` in the optimizer's own dicts that it has loaded, so the second load resets the rows' counts. Comparing `row_step` with `step` cannot work, because other trainers raise the rows' counts too.
  PyTorch 1.13 copies what it loads, so there the next step invalidates the dict's views.
- **Cost:** On PyTorch 1.13, a state dict that is used after such a step needs a `deepcopy`.
- **Test:** The last two in `test_adam_step_count.py`.
- **Open:** Another tester (a model) found that a state dict with `step` 0 is detached as a new optimizer's is, even after a reset, where torch's follows training. No fix was tried.
  Test: `test_uncopied_state_dict_of_a_reset_adam_follows_training`, expected to fail.
