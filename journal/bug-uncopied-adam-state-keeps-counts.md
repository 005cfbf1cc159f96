# An uncopied Adam state dict has an old step and new row counts

- **Found by:** an independent tester (a model), with random programs.
- **Symptom:** `SparseAdam` loads its own state dict, trains, and loads that dict again. torch then continues with the old step count and the new moments. A table keeps its rows' higher counts,
  so the bias correction differs: the losses by 0.8% in the test.
- **Cause:** The first load gives the optimizer a new dict. The old one keeps `step` and `counted_step`, while its `row_step` view follows training, so the second load takes the counts for consistent.
- **Open:** No fix was tried. `counted_step` would have to stay one tensor across loads, as the views do. Comparing `row_step` with it cannot work, because other trainers raise the rows' counts too.
- **Test:** `test_adam_takes_the_step_count_of_an_uncopied_state_dict`, expected to fail.
