# Two optimizers share their entries

- **Found by:** the random programs of an independent tester (a model): 3 of 1,210.
- **Symptom:** An in-place write of one optimizer's entry changes that of another of the same weight, with no error: -2 instead of -1.71.
- **Cause:** Both show one stored state. The write supersedes no optimizer after a copy between the entries, before either has stepped, or if the entry's optimizer was freed.
- **Open:** No fix was tried.
- **Test:** `test_sums_that_were_copied_to_a_second_optimizer_are_independent`, expected to fail.
